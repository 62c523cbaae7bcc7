# The provider is a module of its own, so that the daemons do not depend on Terraform's libraries.
PROVIDER_VERSION ?= 0.4.0
PROVIDER_DIRECTORY ?= $(HOME)/.terraform.d/plugins
PROVIDER_PATH = $(PROVIDER_DIRECTORY)/norvale.example/norvale/fabric/$(PROVIDER_VERSION)/$(shell go env GOOS)_$(shell go env GOARCH)

.PHONY: install-terraform-provider download-terraform lint-terraform test-terraform

# Terraform and OpenTofu find a provider in the default directory without a registry.
install-terraform-provider:
	CGO_ENABLED=0 go build -C terraform -trimpath -buildvcs=false -ldflags '-s -w -X main.version=$(PROVIDER_VERSION)' \
		-o "$(abspath $(PROVIDER_PATH))/terraform-provider-fabric_v$(PROVIDER_VERSION)" ./cmd/terraform-provider-fabric

download-terraform: download
	go mod download -C terraform

lint: lint-terraform

lint-terraform: export GOLANGCI_LINT_CACHE := $(CURDIR)/.tools/terraform-cache
lint-terraform: $(GOLANGCI_LINT) download-terraform
	$(NICE) go vet -C terraform ./...
	cd terraform && $(NICE) ../$(GOLANGCI_LINT) run --allow-parallel-runners

test-system: test-terraform

test-terraform: download-terraform
	@command -v tofu >/dev/null || echo "SKIPPED the provider's system tests, which need OpenTofu's tofu"
	go test -C terraform -count 1 -timeout 30m $(ISOLATION_FLAGS) $(TEST_FLAGS) ./...

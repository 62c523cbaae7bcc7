.DEFAULT_GOAL := build

GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := .tools/$(GOLANGCI_LINT_VERSION)/golangci-lint
SHELL_SCRIPTS := .ci/run scripts/* packaging/build-packages packaging/debian/p* test/deployment/testdata/*.bash
# The race detector makes these packages several times slower. It checks their concurrent use in the tests of the packages above them.
SEQUENTIAL_PACKAGES := $(addprefix ./internal/,controller/compiler controller/intent lab/workload/profile vswitch/tablestore)

.PHONY: build test test-unit test-system lint generate clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

test: test-unit test-system

# Several packages run a cluster per CPU, with the product's real timeouts. More than two packages at once starve those clusters.
test-unit:
	go test -timeout 20m $(SEQUENTIAL_PACKAGES)
	go build -race ./...
	go test -race -p 2 -timeout 20m $$(go list ./... | grep -vxF "$$(go list ./test/... $(SEQUENTIAL_PACKAGES))")

# Each package starts clusters of real processes, so the packages run one at a time.
test-system:
	go test -count 1 -p 1 -timeout 30m ./test/...

# The linter's cache holds absolute paths, so checkouts do not share it.
lint: export GOLANGCI_LINT_CACHE := $(CURDIR)/.tools/cache
lint: $(GOLANGCI_LINT)
	go vet ./...
	$(GOLANGCI_LINT) run --allow-parallel-runners
	$(GOLANGCI_LINT) run --allow-parallel-runners --build-tags faultinject ./internal/platform/faultinject/... ./internal/platform/wallclock/...
	shellcheck $(SHELL_SCRIPTS)

$(GOLANGCI_LINT):
	GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

generate:
	go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate

clean:
	rm -rf bin dist out .tools

include $(wildcard make/*.mk)

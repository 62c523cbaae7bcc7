.DEFAULT_GOAL := build

GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := .tools/$(GOLANGCI_LINT_VERSION)/golangci-lint
SHELL_SCRIPTS := .ci/run scripts/* packaging/build-packages packaging/debian/p* packaging/libvirt/* test/deployment/testdata/*.bash
# The race detector makes these packages several times slower. It checks their concurrent use in the tests of the packages above them.
SEQUENTIAL_PACKAGES := $(addprefix ./internal/,controller/compiler controller/intent lab/workload/profile vswitch/tablestore)

SYSTEM_TESTS := $(addprefix test-system-,$(notdir $(wildcard test/*)))
# A job runs clusters with the product's real timeouts, which starve if a small machine runs two jobs.
CPU_COUNT := $(shell nproc)
JOB_COUNT ?= $(shell echo $$(($(CPU_COUNT) < 8 ? 1 : $(CPU_COUNT) / 2)))

# Work without timeouts yields to those clusters, but keeps a quarter of a contended CPU.
NICE := nice -n 5

ifneq ($(filter lint test test-unit test-system,$(MAKECMDGOALS)),)
MAKEFLAGS += --jobs=$(JOB_COUNT) --output-sync=target
export GOFLAGS := $(shell go env GOFLAGS) '-toolexec=$(NICE)'
endif

.PHONY: build test test-unit test-unit-race test-unit-sequential test-system $(SYSTEM_TESTS) download lint lint-go lint-shell generate clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

test: test-unit test-system

test-unit: test-unit-race test-unit-sequential

test-unit-race: download
	go build -race ./...
	go test -race -p $$((($(CPU_COUNT) + 7) / 4)) -timeout 30m $(TEST_FLAGS) $$(go list ./... | grep -vxF "$$(go list ./test/... $(SEQUENTIAL_PACKAGES))")

test-unit-sequential: download
	$(NICE) go test -timeout 30m $(TEST_FLAGS) $(SEQUENTIAL_PACKAGES)

test-system: $(SYSTEM_TESTS)

# As root, each package has its own network namespace. test/schedules may download the modules of a release, and
# creates a namespace for each of its clusters.
ISOLATION_FLAGS = $(shell scripts/run-isolated true 2>/dev/null && echo -exec '$(CURDIR)/scripts/run-isolated')
test-system-schedules: ISOLATION_FLAGS =
$(SYSTEM_TESTS): test-system-%: download
	go test -count 1 -timeout 30m $(ISOLATION_FLAGS) $(TEST_FLAGS) ./test/$*/...

# A test in a network namespace cannot download the modules of the programs that it builds.
download:
	go mod download

lint: lint-go lint-shell

# The linter's cache holds absolute paths, so checkouts do not share it.
lint-go: export GOLANGCI_LINT_CACHE := $(CURDIR)/.tools/cache
lint-go: $(GOLANGCI_LINT) download
	$(NICE) go vet ./...
	$(NICE) $(GOLANGCI_LINT) run --allow-parallel-runners
	$(NICE) $(GOLANGCI_LINT) run --allow-parallel-runners --build-tags faultinject ./internal/platform/faultinject/... ./internal/platform/wallclock/...

lint-shell:
	shellcheck $(SHELL_SCRIPTS)

$(GOLANGCI_LINT):
	GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

generate:
	go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate

clean:
	rm -rf bin dist out .tools

include $(wildcard make/*.mk)

.PHONY: benchmark-datapath benchmark-gateway report-skipped-datapath-tests

# Compares the packet path with Open vSwitch. Requires root, and names any missing package.
benchmark-datapath: build
	@go run ./benchmarks/datapath --program-directory bin $(BENCHMARK_FLAGS)

# Measures outside traffic, and then the outage of each kind of gateway failure. Requires root and 15 CPUs.
benchmark-gateway: build
	@go run ./benchmarks/datapath gateway --program-directory bin $(BENCHMARK_FLAGS)
	@go test -count 1 -v -run '^TestGatewayFailureResetsNoConnection$$' ./test/datapath -max-outage 1.5s

test: report-skipped-datapath-tests

# Without -v, go test does not mention skipped tests.
report-skipped-datapath-tests:
	@go test -count 1 -v -run '^TestRequirements$$' ./test/datapath | sed -n 's/.*SKIPPED/SKIPPED/p'

.PHONY: benchmark-datapath report-skipped-datapath-tests

# Compares the packet path with Open vSwitch. Requires root, and names any missing package.
benchmark-datapath: build
	@go run ./benchmarks/datapath --program-directory bin $(BENCHMARK_FLAGS)

test: report-skipped-datapath-tests

# Without -v, go test does not mention skipped tests.
report-skipped-datapath-tests:
	@go test -count 1 -v -run '^TestRequirements$$' ./test/datapath | sed -n 's/.*SKIPPED/SKIPPED/p'

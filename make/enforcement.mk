.PHONY: benchmark-enforcement benchmark-roofline benchmark-state benchmark-gateway-table

# ROWS selects rows of docs/performance.md by name. The default is all of them. The script lists its further variables.
benchmark-enforcement: build
	scripts/benchmark-enforcement bin out/enforcement $(or $(SEED),11) $(ROWS)

# With PROFILE, it replays 20 s of that profile's changes instead of timing the disk and fixed spans.
# Hosts beyond REAL_HOSTS (2000) are emulated.
benchmark-roofline:
	go build -o out/roofline ./benchmarks/roofline
ifdef PROFILE
	go run ./cmd/fabric-lab generate $(PROFILE) --seed $(or $(SEED),11) --scale $(or $(SCALE),1) --duration 20s --output-directory out/workload
	scripts/replay-roofline out/roofline out/workload out $(if $(REAL_HOSTS),-real-hosts $(REAL_HOSTS))
else
	out/roofline -directory out
endif

# Three replicas without switches hold the region's state: its load, the rate of commits, a restart and a join.
benchmark-state: build
	go run ./benchmarks/state -scale $(or $(SCALE),1)

# A gateway gets a table of ADDRESS_COUNT public IPs from three replicas.
benchmark-gateway-table: build
	go run ./benchmarks/gateway -addresses $(or $(ADDRESS_COUNT),1000000)

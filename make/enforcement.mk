.PHONY: benchmark-enforcement benchmark-roofline

# ROWS selects rows of docs/performance.md by name. The default is all of them.
benchmark-enforcement: build
	scripts/benchmark-enforcement bin out/enforcement $(or $(SEED),11) $(ROWS)

benchmark-roofline:
	mkdir -p out
	go run ./benchmarks/roofline -directory out

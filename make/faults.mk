.PHONY: build-faultinject fault-cases fault-schedules schedules upgrade-check

FAULT_PROGRAMS := out/faultinject-bin
FAULT_OUTPUT := out/faults

# Programs with the hooks for clock jumps and a switch that stops reading. Never ship them.
build-faultinject:
	CGO_ENABLED=0 go build -trimpath -tags faultinject -o $(FAULT_PROGRAMS)/ ./cmd/...

# Variables: SCALE (1), SEED (1), RUN_FLAGS. Only the disks case needs the hooks.
fault-cases: build build-faultinject
	@status=0; for profile in reconnect-storm miss-storm stale-cache atomicity reuse address-handover partitions disks; do \
		programs=bin; [ $$profile != disks ] || programs=$(FAULT_PROGRAMS); \
		scripts/run-fault-profile $$programs $(FAULT_OUTPUT) $$profile $(or $(SCALE),1) $(or $(SEED),1) $(RUN_FLAGS) || status=1; \
	done; exit $$status

# Variables: COUNT (200), PARALLEL (2), SEED (1, the first), SCALE (0.006: 12 hosts), RUN_FLAGS.
fault-schedules: build-faultinject
	@seq $(or $(SEED),1) $$(($(or $(SEED),1) + $(or $(COUNT),200) - 1)) | xargs -P $(or $(PARALLEL),2) -I {} \
		scripts/run-fault-profile $(FAULT_PROGRAMS) $(FAULT_OUTPUT) random-faults $(or $(SCALE),0.006) {} $(RUN_FLAGS)

# Variables: COUNT (20), PARALLEL (4), SEED (1, the first), RUN_FLAGS.
schedules: build-faultinject
	$(FAULT_PROGRAMS)/fabric-lab schedules --output-directory out/schedules \
		--seed $(or $(SEED),1) --count $(or $(COUNT),20) --parallel $(or $(PARALLEL),4) $(RUN_FLAGS)

# Variables: RELEASE (3a5bb6d), COUNT (1), SEED (1, the first), RUN_FLAGS.
upgrade-check: build
	scripts/build-release out/release-bin $(or $(RELEASE),3a5bb6d)
	bin/fabric-lab upgrade --release-directory out/release-bin --output-directory out/upgrade --keep-logs \
		--seed $(or $(SEED),1) --count $(or $(COUNT),1) $(RUN_FLAGS)

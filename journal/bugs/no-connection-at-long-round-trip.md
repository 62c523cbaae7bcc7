# no-connection-at-long-round-trip

A switch with a round trip above 0.5 s never connected.

- **Status:** fixed
- **Found by:** an independent check of enforcement
- **Symptom:** It aborted every attempt itself.
- **Cause:** Each dial had 400 ms.
- **Fix:** One dial per address continues beside the later attempts, and replaces them if it succeeds. A growing timeout would
  have delayed the rejoin after a partition.
- **Cost:** One more socket per address during an outage.
- **Test:** `TestSlowDialCompletes`, whose switch did not synchronize.

# simultaneous-probes-miss-memory-clone

Two replicas that probed at the same moment never detected a clone of a switch's memory.

- **Status:** fixed
- **Found by:** running `TestMemoryClonesOnTwoReplicasKeepTheHostPending` in virtual time, where all replicas tick together.
- **Symptom:** The host was never `duplicate`, so one clone could acknowledge for the other.
- **Cause:** Each replica queries its own clone, the other one, and its own again. When both do so at once, the two counters advance in step,
  and both replicas see increasing numbers. The probes have one fixed interval, so their phase stays equal.
- **Fix:** A probe through another replica waits a random time of up to 100 ms.
- **Cost:** A clone is detected up to 100 ms later.
- **Test:** That test, which timed out without the fix.

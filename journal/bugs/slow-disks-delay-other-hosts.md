# slow-disks-delay-other-hosts

Slow disks on one rack delayed the deltas of healthy hosts.

- **Status:** fixed
- **Found by:** an independent check of enforcement
- **Symptom:** Revocations on a healthy host took 2 to 6 s.
- **Cause:** The slow hosts raised the mean round trip, and with it the slot timeout, until they held the whole window.
- **Fix:** A switch that reports a slow disk, or whose last delta took 500 ms, is outside the windows and their means.
- **Cost:** Such switches are paced only by their own acknowledgments, also when they share a saturated resource. The effect on
  the benchmarks was not measured.
- **Test:** `TestManySlowSwitchesDelayNoOther`, whose healthy host waited 401 ms of virtual time.

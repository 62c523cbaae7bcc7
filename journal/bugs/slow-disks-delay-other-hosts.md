# slow-disks-delay-other-hosts

Slow disks on one rack delayed the deltas of healthy hosts.

- **Status:** fixed
- **Found by:** an independent check of enforcement
- **Symptom:** Revocations on a healthy host took 2 to 6 s.
- **Cause:** The slow hosts raised the mean round trip, and with it the slot timeout, until they held the whole window.
- **Fix:** A switch that reports a slow disk, or whose last delta took 500 ms, moves to a separate window with its own mean.
- **Cost:** More than 48 similarly slow switches of one replica still wait for each other. A first version gave them no window: see
  version-marks-starve-switches.md.
- **Test:** `TestManySlowSwitchesDelayNoOther`, whose healthy host waited 401 ms of virtual time.

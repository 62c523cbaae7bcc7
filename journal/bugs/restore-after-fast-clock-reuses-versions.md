# restore-after-fast-clock-reuses-versions

After a restore on a clock that was ahead, the next restore reused versions and ids.

- **Status:** limit
- **Remains:** After a restore on a fast clock, restoring a backup from before it, while the clock is still below that reading, starts a cluster that can reach the same versions and ids.
- **Found by:** an independent check of the operator's tools
- **Symptom:** One version belonged to two different changes.
- **Cause:** A counter above the clock advanced by one.
- **Fix:** Both counters advance by at least the backup's age in microseconds. A backup from before the first restore holds no
  evidence of it, and still needs a later clock.
- **Cost:** None.
- **Test:** `TestRestoreSkipsTheRangeOfAnEarlierRestoreOnAFastClock`, whose version rose by one.
  `TestKnownBugBackupFromBeforeARestoreOnAFastClockReusesItsVersion` is expected to fail.

## Proof

A restore sees only the backup and the clock. A restore on a clock that is ahead by L, and one of the same backup L later on a correct clock,
have equal inputs, so any deterministic rule gives them the same range. A random offset would make that improbable, but one
larger than the time between two restores breaks their order, by which switches and replicas recognize the later cluster.

A switch that the first cluster has reconciled supersedes the second (`newer-backup-restores-to-lower-epoch`). Without one,
each second between the two readings leaves the second cluster a million unused versions and ids.

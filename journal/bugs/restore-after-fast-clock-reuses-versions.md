# restore-after-fast-clock-reuses-versions

After a restore on a clock that was ahead, the next restore reused versions and ids.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools
- **Symptom:** One version belonged to two different changes.
- **Cause:** A counter above the clock advanced by one.
- **Fix:** Both counters advance by at least the backup's age in microseconds. A backup from before the first restore holds no
  evidence of it, and still needs a later clock.
- **Cost:** None.
- **Test:** `TestRestoreSkipsTheRangeOfAnEarlierRestoreOnAFastClock`, whose version rose by one.

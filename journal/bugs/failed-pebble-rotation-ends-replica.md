# failed-pebble-rotation-ends-replica

A replica crashed if its disk became full, or a write failed, just as the database of its history or its usage began a new log file.

- **Status:** fixed
- **Found by:** an [independent check](../independent-check-relay-overload.md), with the random schedule of seed 940137.
- **Symptom:** The process ended with `fatal error: sync: unlock of unlocked mutex` instead of becoming `storage_failed`. With a file size limit of 0 right after
  a transaction of 8,000 rules, a follower crashed within seven rounds. It happens only in a commit that fills the memory table.
- **Cause:** Pebble 2.1.7 panics in `rotateWAL` with its mutex released. The deferred unlock in `commitWrite` is then a fatal error, which the guard's `recover` cannot catch.
- **Fix:** During `Guard.CommitBatch`, an error of a log file or a directory abandons the database, and never reaches Pebble. So does a failed flush, which the commit could otherwise await for as long as the disk fails.
- **Cost:** An abandoned database keeps its memory, as it did after any other failed commit.
- **Test:** `TestFailureAtEachWriteOfALogRotationEndsOnlyTheDatabase`, which crashed before. The follower above now survives 25 rounds.

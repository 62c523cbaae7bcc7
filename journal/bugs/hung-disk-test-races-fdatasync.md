# hung-disk-test-races-fdatasync

`TestDiskThatHangsDuringASnapshotFetchIsReported` failed on an overloaded machine. The product was correct.

- **Status:** fixed
- **Found by:** CI with the race detector.
- **Symptom:** The replica reported "fdatasync: invalid argument" instead of the disk timeout.
- **Cause:** The test redirected the staged file's descriptor to a pipe as soon as the file had data. Between a write and its `fdatasync`,
  that makes the sync fail instead of blocking the next write, and the replica reported this failure.
- **Fix:** The source sends no data until the descriptor is redirected. The assertions and timeouts are unchanged.
- **Cost:** None.
- **Test:** `TestDiskThatHangsDuringASnapshotFetchIsReported`. With a delay of 300 ms before the sync, the former test failed 3 of 3 runs with this
  symptom, and the new one passed 3 of 3. It fails if `timedWriter` does not start its timer.
  A second reader found the test as strict: only the time of the injection changed.

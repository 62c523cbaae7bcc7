# descriptor-exhaustion-leaks-segment-lock

A replica that ran out of descriptors while it reopened its log later hung for good.

- **Status:** partly fixed
- **Remains:** If a replica runs out of descriptors at the last step of reopening its log, the log library leaks one goroutine and one descriptor until the replica restarts.
- **Found by:** an independent check of earlier leads.
- **Symptom:** The role stayed `stopped` after all faults had ended.
- **Cause:** `wal.Open` can fail after it has started the goroutine that preallocates `0.tmp`. That goroutine keeps the
  file's lock, and its successor waits for it.
- **Fix:** The log truncates and unlinks both temporary files before each `wal.Open`. After a failed one it runs the
  garbage collector, whose finalizers release the segments.
- **Cost:** Each such failure still leaks one goroutine and one descriptor inside the library. `wal.Open` returns no
  handle with which to stop the goroutine, so a fix needs a change of the library.
- **Test:** `TestLeakedLockOfPreallocatedSegmentBlocksNothing`. Without the fix it hung.
  `TestKnownBugFailedOpenLeaksAGoroutine`, an expected failure, shows the leak in the library.

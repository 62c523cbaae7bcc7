# descriptor-exhaustion-leaks-segment-lock

A replica that ran out of descriptors while it reopened its log later hung for good.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** The role stayed `stopped` after all faults had ended.
- **Cause:** `wal.Open` can fail after it has started the goroutine that preallocates `0.tmp`. That goroutine keeps the
  file's lock, and its successor waits for it.
- **Fix:** The log truncates and unlinks both temporary files before each `wal.Open`. After a failed one it runs the
  garbage collector, whose finalizers release the segments.
- **Cost:** Each such failure still leaks one goroutine and one descriptor inside the library.
- **Test:** `TestLeakedLockOfPreallocatedSegmentBlocksNothing`. Without the fix it hung.

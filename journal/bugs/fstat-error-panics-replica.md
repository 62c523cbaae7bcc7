# fstat-error-panics-replica

A failed `fstat` of a log segment ended the replica.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** A panic in `fileutil.NewFileBufReader`.
- **Cause:** `wal.NewDecoder`, which `wal.Open` calls too, panics with that error.
- **Fix:** `recoverIOError` returns it as an error, so the replica is `storage_failed` and retries. Other panics pass through.
- **Cost:** None.
- **Test:** `TestFailedFstatIsAnIOError`.

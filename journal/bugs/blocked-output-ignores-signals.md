# blocked-output-ignores-signals

`fabricctl` ignored SIGINT and SIGTERM while the reader of its output had stalled.

- **Status:** fixed
- **Found by:** an independent check of the API and its clients.
- **Symptom:** `timeout` could not end `fabricctl export`.
- **Cause:** The signals only canceled a context, which writes ignored.
- **Fix:** After a signal, a write fails if it takes 1 s. The error names a committed change.
- **Cost:** A copy and a goroutine for each write.
- **Test:** `TestSignalEndsABlockedOutput` failed without the fix.

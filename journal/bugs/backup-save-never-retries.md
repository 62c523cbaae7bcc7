# backup-save-never-retries

`backup save` failed when its replica failed during the download.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** Exit code 1, although two replicas had a quorum.
- **Cause:** The client cannot retry into a writer that has a part of the backup, and the command called it once.
- **Fix:** The client returns `ErrDownloadInterrupted`, and the command starts a new file until `--timeout`.
- **Cost:** None.
- **Test:** `TestInterruptedBackupIsDownloadedAgain`: the command failed.

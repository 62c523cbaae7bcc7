# transient-read-error-ends-retries

A transient read error was taken for corruption.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** Two replicas stayed `joining` after their disks had recovered.
- **Cause:** Every error of the log's decoder became `ErrCorrupt`.
- **Fix:** A failed system call stays an I/O error, so the replica is `storage_failed` and retries. A replica that is
  joining because of corruption also reads its disk again every 4 s.
- **Cost:** None.
- **Test:** `TestReadErrorIsNotCorruption`. Without the fix, it got `ErrCorrupt`.

# sync-error-leaks-log-lock

After a failed `fdatasync`, a replica was locked out of its own log until the next garbage collection.

- **Status:** fixed
- **Found by:** an independent check of library contracts.
- **Symptom:** Replicas stayed `storage_failed` with "file already locked" for up to 16 s after their disks had
  recovered.
- **Cause:** etcd's `WAL.Close` returns before it closes its locked files if its last sync fails.
- **Fix:** The log disables the library's sync before it closes it. Every acknowledged record is durable by then.
- **Cost:** None.
- **Test:** `TestCloseReleasesLocksAfterFailedSync`. Without the fix, the segment was still locked.

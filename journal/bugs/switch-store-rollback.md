# switch-store-rollback

A restarted switch returned to a table from before a revocation.

- **Status:** partly fixed
- **Found by:** an independent check of the documented exceptions
- **Symptom:** After a read-only disk or old content in `table`, the applied version decreased and revoked packets were delivered.
- **Cause:** Nothing outside the store named the latest version.
- **Fix:** Each save also writes its version to the file `table-version` in the credentials directory and in
  `--runtime-directory`. A store that precedes a mark is discarded. After a failed save the marks are synced before the table is
  published. A read-only store needs a mark that is still writable. What remains is a reboot after which the credentials directory
  is as old as the store, because one disk holds both and was rolled back or read-only. Every file then equals that of a cut-off
  switch, which must forward.
- **Cost:** As for `state-directory-moved-back`. If the store and all marks are read-only, a restarted switch forwards nothing
  until it is synchronized.
- **Test:** `TestOldContentInTheTableFileIsDiscarded`, whose switch started with the old version.
  `TestReadOnlyStoreIsUsedOnlyIfAMarkProvesItCurrent` was written with the fix.
- **Remains:** A cut-off switch forwards by an older table after a reboot if the one disk with its state and credentials was rolled back, or was read-only during a change.

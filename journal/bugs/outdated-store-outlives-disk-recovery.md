# outdated-store-outlives-disk-recovery

A switch knew that its read-only store was outdated, and left no record of that although a disk was writable.

- **Status:** fixed
- **Found by:** a review of the argument in `read-only-disk-reboot-revives-rule`.
- **Symptom:** The next start accepted the outdated table. It was shown in unit tests only.
- **Cause:** A version mark that could not be written was not retried until the next version. The retry after a refused
  discard set the marks to version 0. A store that could not be removed at the start was never removed later.
- **Fix:** Each retry of a failed store writes the marks again, no mark gets version 0, and a refused removal at the start is
  retried like a failed write.
- **Cost:** While the store fails, each retry and each liveness probe syncs the marks.
- **Test:** `TestRetriesOfAReadOnlyStoreLeaveAMarkThatInvalidatesIt`, whose two cases loaded the old table, and
  `TestCutOffSwitchReplacesAnUnremovedStoreWhenTheDiskRecovers`, which saw no write.

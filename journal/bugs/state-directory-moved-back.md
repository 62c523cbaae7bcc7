# state-directory-moved-back

A state directory that was restored with `mv` was trusted.

- **Status:** fixed
- **Found by:** an independent check of enforcement
- **Symptom:** A cut-off switch delivered packets whose revocation was enforced.
- **Cause:** A rename keeps every attribute of the store's identity.
- **Fix:** Each save also writes its version to the file `table-version` in the credentials directory and in
  `--runtime-directory`. A store that precedes a mark is discarded.
  The lab's power loss removes the mark, which otherwise hid the broken build whose store is not synced.
- **Cost:** One unsynced write per mark and delta, and a background sync at most once a minute.
- **Test:** `TestStateDirectoryThatWasMovedBackIsDiscarded`, whose switch started with the old version.

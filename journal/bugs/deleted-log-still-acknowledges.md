# deleted-log-still-acknowledges

A replica whose `raft/` was deleted kept acknowledging into unlinked files, and never rejoined.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** Versions were returned for changes that one disk held.
- **Cause:** Nothing checked that the open files still had their paths, or created the directory again.
- **Fix:** After each sync, the store checks the paths of the segments, the end mark, the snapshot and the identity
  file. That covers renames too. The directory is created and locked again before each open and each attempt to join.
- **Cost:** About eight `stat` calls per log write.
- **Test:** `TestAppendFailsIfRecoveryWouldMissAFile` and `TestDeletedDirectoryStopsAcknowledgingAndRejoins`. Without
  the fix, the write succeeded in both.

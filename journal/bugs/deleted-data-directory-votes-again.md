# deleted-data-directory-votes-again

A running replica whose whole data directory was deleted voted again.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** The status was healthy, and the next restart had no quorum.
- **Cause:** It recreated `raft/` without the settings and certificates.
- **Fix:** No engine or join starts while one of those files is missing. The replica is `storage_failed` and names the file.
- **Cost:** It does not vote until the files return or it is replaced.
- **Test:** `TestReplicaWithDeletedDataDirectoryReportsFailedStorage`.

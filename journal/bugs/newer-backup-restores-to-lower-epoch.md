# newer-backup-restores-to-lower-epoch

In a cluster whose versions were ahead of the clock, restoring a newer backup after an older one gave a lower version.

- **Status:** partly fixed
- **Remains:** After a restore on a fast clock, restoring an older and then a newer backup can still give a lower version,
  if the two do not share the first commit after that restore, or the clock had passed the versions before the newer one.
- **Found by:** an independent check of the consensus fixes.
- **Symptom:** The first switch superseded the new cluster.
- **Cause:** The version advanced by the backup's age, which is greater for the older backup.
- **Fix:** The version also keeps the lead over the clock of the first retained commit after the fast restore, which
  both backups usually share. A restore uses no network, so it cannot know of another restore whose backup shows a
  greater lead. Such a cluster is superseded and answers 503.
- **Cost:** None.
- **Test:** `TestLaterRestoreOfANewerBackupGetsAHigherVersion`, which got the lower version without the fix. Its last
  line shows what remains.

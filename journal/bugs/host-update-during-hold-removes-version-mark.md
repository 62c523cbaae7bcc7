# host-update-during-hold-removes-version-mark

After the restore of a backup below level 3, a machine that returned after a spare kept its outdated table when it enrolled.

- **Status:** fixed
- **Found by:** an independent check of the fix of [returned-machine-keeps-table-during-hold](returned-machine-keeps-table-during-hold.md).
- **Symptom:** 20 of 20 packets of a deleted tenant passed while the deletion read as enforced.
- **Cause:** The version mark was the host's `EnrolledVersion` in the backup. Level 1 records none, and a change of address or an earlier
  enrollment during the hold overwrites it. There was then no mark.
- **Fix:** At level 1 the host's last change stands for its last enrollment. The backup's version replaces an overwritten one.
- **Cost:** Such a host, even one without a spare, discards a table that precedes the mark, and forwards nothing until the release:
  [enrollment-discards-current-table](enrollment-discards-current-table.md).
- **Test:** `TestHostChangesDuringAHoldKeepTheVersionMarkOfASpare`: 5 of its 6 cases failed without the fix. The bug's script passes for both levels.

# returned-machine-keeps-table-during-hold

A machine that returned after a spare, and enrolled during a restore's hold, kept its outdated table.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** It delivered a deleted tenant's packets until the release, while the deletion read as enforced.
- **Cause:** A hold gave no version mark, although only the versions from the restore on await every host.
- **Fix:** The mark is the version of the host's latest installation in the backup or, if that has none, of its last enrollment there.
- **Cost:** Such a machine forwards nothing until the release.
- **Test:** `TestEnrollmentDuringAHoldDiscardsATableThatASpareOutdated` and `TestEnrollmentDuringAHoldOutdatesATableBeforeASpareOfAnEarlierLevel`, which failed without the fix.

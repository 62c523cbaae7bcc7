# undialed-successor-enrolls-with-former-id

During a restore's hold, a machine that had replaced a host of the backup got that host's id if it enrolled before it had dialed.

- **Status:** fixed
- **Found by:** an independent check of the fix for [undialed-machine-enrolls-with-new-id](undialed-machine-enrolls-with-new-id.md).
- **Symptom:** The enrollment was not refused. The switch discarded its table, and forwarded nothing until the release.
- **Cause:** `PrepareEnrollment` looked for no verdict if the backup had the name.
- **Fix:** It skips the search only if the named machine already has a verdict, or its switch is connected.
- **Cost:** During a hold, the enrollment of a host that is down takes as long as `restore-status`.
- **Test:** `TestUndialedSuccessorDoesNotGetTheIDInTheBackup`, whose enrollment succeeded without the fix.

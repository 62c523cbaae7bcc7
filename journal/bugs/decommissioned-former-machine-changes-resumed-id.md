# decommissioned-former-machine-changes-resumed-id

Decommissioning a forgotten host's former machine made its current machine enroll with a new id.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** Its guests lost all traffic until the release.
- **Cause:** Any tombstone with the host's id prevented resuming it.
- **Fix:** Only the machine's own tombstone does, or one in the backup.
- **Cost:** None known.
- **Test:** `TestOnlyADeclarationInTheBackupOrForTheMachineEndsItsID`, which failed without the fix.

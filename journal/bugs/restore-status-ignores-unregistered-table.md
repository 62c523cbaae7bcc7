# restore-status-ignores-unregistered-table

`restore-status` omitted a revived rule if a failed host had been evacuated to one that the backup lacks.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** The release revived revoked traffic that no report had listed.
- **Cause:** Only the failed host's outdated table was compared.
- **Fix:** A network that an unregistered machine holds at a later version than every host counts as held by no switch.
- **Cost:** All rules of that network are listed until the machine has enrolled.
- **Test:** `TestRestoreReportsARuleThatOnlyAnUnregisteredMachineLacks`, which failed without the fix.

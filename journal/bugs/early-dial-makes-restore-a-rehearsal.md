# early-dial-makes-restore-a-rehearsal

With `--expected-replicas`, switches that dialed while a large backup was loading did not count as contact.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** `backup supersede` left a surviving former replica running.
- **Cause:** Their Hellos were judged by the empty state, and their streams then waited for the complete cluster.
- **Fix:** The replica remembers these machines, and compares them with the loaded state.
- **Cost:** None known. They are still listed as disconnected until the other replicas have joined.
- **Test:** `TestSwitchThatDialsBeforeTheBackupIsLoadedCountsAsContact`, which failed without the fix.

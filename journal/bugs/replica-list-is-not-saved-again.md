# replica-list-is-not-saved-again

The saved list of replicas did not recover from a full disk or a removed state directory.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** After its next restart the switch knew only removed replicas.
- **Cause:** Only the next list repeated a failed write, and nothing noticed a removed file.
- **Fix:** Each write of the table, and the exit, repeats a failed write of `addresses.json` and replaces a missing file.
- **Cost:** One `stat` for each delta.
- **Test:** `TestRemovedAddressFileIsSavedWithTheNextDelta`, which found no file without the fix, and `TestFailedWriteOfTheAddressFileIsRepeated`.

# deleted-identity-still-acknowledges

After `state/identity` was deleted, a switch acknowledged versions that a restart discarded.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** After an enforced change and a restart without a replica, the host delivered nothing.
- **Cause:** The store checked only the path of `table`. The restart created a new `identity`, and so took `table` for a copy.
- **Fix:** Before each write the store checks both paths, and otherwise locks the directory again and writes a new file.
- **Cost:** Two more `stat` calls for each delta.
- **Test:** `TestRemovedStoreIsWrittenAndLockedAgain`.

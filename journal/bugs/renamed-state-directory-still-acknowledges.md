# renamed-state-directory-still-acknowledges

A switch acknowledged versions that it had written to a renamed state directory.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** After `mv state state.old`, an enforced change and a restart without a replica, the host delivered 0 of 20 packets.
- **Cause:** The store checked only that its open file still had a link.
- **Fix:** Before each write it checks that its path leads to the open file, as the replica's log does, and otherwise writes a new store.
- **Cost:** One more `stat` for each delta.
- **Test:** `TestRenamedStoreIsWrittenAndLockedAgain`.

# full-disk-prevents-switch-start

A switch exited if it could not create its state directory.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** On a full disk without that directory, no guest had a network.
- **Cause:** Every error of `tablestore.Open` was fatal.
- **Fix:** If the lock's file is missing and cannot be created, the store starts like one whose directory was removed: each write tries to create and lock it.
  No acknowledgment counts until then, and the tunnel address excludes a second process.
- **Cost:** A state directory in an unwritable place shows as `store_error` instead of an exit.
- **Test:** `TestStoreOpensWithoutItsDirectoryAndCreatesItLater`, in which `Open` failed without the fix.

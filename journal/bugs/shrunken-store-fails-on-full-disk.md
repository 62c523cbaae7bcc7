# shrunken-store-fails-on-full-disk

A table that shrank on a full disk cost the switch its store.

- **Status:** fixed
- **Found by:** an independent check of the fixes of the agent and the reconciler
- **Symptom:** The host stayed `store_error`, and forwarded nothing after a restart without a replica.
- **Cause:** The fix of `table-store-never-shrinks` required a new file.
- **Fix:** If no new file can be written, the snapshot goes into the oversized ring.
- **Cost:** None.
- **Test:** `TestOversizedRingIsUsedIfNoFileCanBeCreated`, whose write failed.

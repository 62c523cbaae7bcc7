# idle-peer-hides-repair-storage-error

A repairable replica with a full disk gave up its vote if a peer was `storage_failed`.

- **Status:** fixed
- **Found by:** an independent check of the fix of `pending-join-retires-repaired-replica`.
- **Symptom:** The replica joined and got an id without a vote. After the loss of a third replica of five, no write committed, although its disk had space again.
- **Cause:** The repair returned only its last source's error. The refusal of a peer without an engine replaced the error of the local disk,
  so every peer counted as a failed source.
- **Fix:** A repair ends at the first error of the local disk, and skips peers without an engine.
- **Test:** `TestRepairEndsAtAStorageError`, whose repair continued with the next source without the fix.

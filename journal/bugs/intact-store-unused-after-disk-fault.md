# intact-store-unused-after-disk-fault

A cut-off switch did not use an intact store after a read-only boot or a longer read fault.

- **Status:** partly fixed
- **Remains:** A cut-off switch with neither `--tap` nor `--runtime-directory` forwards nothing after a start on a wholly read-only disk. a8ef4fa used its store.
- **Found by:** an independent check of the fixes of the agent and the reconciler
- **Symptom:** It forwarded nothing until it reached a replica.
- **Cause:** The fix of `switch-store-rollback` required one mark that was both valid and writable, and an unreadable store was
  read only at the start.
- **Fix:** Any valid mark and any writable one suffice, and with `--tap` the runtime directory has a default. The agent reads an
  unreadable store every second. A lab switch without a runtime directory still distrusts a wholly read-only disk, because nothing
  could have recorded a later version.
- **Cost:** None.
- **Test:** `TestReadOnlyDiskIsUsedAfterARebootIfARuntimeMarkCanRecordChanges` got an error, and
  `TestUnreadableStoreIsUsedOnceItIsReadable` saw no table.
  The script's read-only variant passes only with `RUNTIME_DIRECTORY` set, as under systemd.

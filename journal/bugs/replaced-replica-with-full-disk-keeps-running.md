# replaced-replica-with-full-disk-keeps-running

A repairable replica with a full disk did not exit after its name was registered at another address.

- **Status:** fixed
- **Found by:** an independent check of the fix of `pending-join-retires-repaired-replica`, which caused it.
- **Symptom:** While the replacement had not started, the replica still ran after 18 s. Before that fix it exited with status 3 in 0.6 s.
- **Cause:** Only the rejection of its join tells such a replica of its replacement. It postponed the join until its repair had
  succeeded or its id was retired, and a replacement retires that id only when it first runs.
- **Fix:** The join is no longer postponed once a running peer lists the id at another address.
- **Test:** `TestReplacedReplicaIsRejectedWhileItsDiskRefusesTheRepair`, which timed out without the fix.

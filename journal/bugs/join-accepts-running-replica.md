# join-accepts-running-replica

`join` with a running replica's name and address succeeded, where the manual says 409.

- **Status:** fixed
- **Found by:** an independent check of the consensus fixes.
- **Symptom:** A second data directory was created for that replica.
- **Cause:** The check skipped a member with equal addresses, to let a join be repeated.
- **Fix:** It checks that member too. The replica of a repeated join is not running yet, so it still passes.
- **Cost:** Repeating `POST /v1/replicas` after the replica has started gives 409.
- **Test:** `TestJoinRefusesNameAndAddressOfRunningReplica`. Without the fix, the join succeeded.

# rejected-switch-misses-replica-list

A rejected switch learned no replica addresses.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** After all replicas had been replaced, the upgraded switch never connected.
- **Cause:** The rejection preceded the list. Later lists also omitted unregistered machines.
- **Fix:** A rejected or diverged switch gets the list, marked as stale so that it keeps dialing. Later lists also go to unregistered machines.
- **Cost:** One message per refused attempt.
- **Test:** `TestRejectedSwitchLearnsTheReplicas` and `TestUnregisteredMachineReceivesLaterReplicaLists`, which failed without the fix.

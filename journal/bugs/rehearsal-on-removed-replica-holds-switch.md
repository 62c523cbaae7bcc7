# rehearsal-on-removed-replica-holds-switch

A restarted switch dialed the address of a removed replica first.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools
- **Symptom:** A rehearsed restore at that address kept the switch from its healthy cluster.
- **Cause:** The enrolled addresses counted as members, and a list that only shrank was not saved.
- **Fix:** Enrolled addresses that the saved list lacks are former members, which are dialed after 3 s without a current replica.
- **Cost:** A restarted switch reaches a cluster that was restored at such an address 3 s later.
- **Test:** `TestRestartedSwitchDialsAFormerMemberOnlyInAnOutage`, which saw a Hello at once, and
  `TestRemovedReplicaIsAFormerMemberAfterARestart`, written with the fix.

# pending-list-after-replica-restart

After a restart, `/v1/pending` listed an enforced version instead of the pending one, and ages started at 0.

- **Status:** fixed
- **Found by:** an independent check of enforcement.
- **Symptom:** `{24: [host-0000, host-0001]}` instead of `{12: [host-0000]}`.
- **Cause:** Installing a snapshot put its version into the backlog of every host with a segment.
- **Fix:** That of `pending-list-omits-awaited-versions`. The age of a replayed version comes from its history entry.
- **Cost:** Such an age depends on the clock of the replica that proposed the version. A host that has been down since before all replicas restarted has no known acknowledgment, so its oldest version counts.
- **Test:** `TestPendingVersionKeepsItsAgeAfterRestart`: 2 s instead of an hour. `TestPendingListsAgreeWithEnforcement` also restarts from snapshots.

# unfinished-upgrade-hides-its-refusal

During an upgrade from level 1 or 2 with a replica missing, a write timed out instead of getting the documented 503.

- **Status:** fixed
- **Found by:** [an independent check](../independent-check-level-4.md).
- **Symptom:** `fabricctl` printed "no response within 10s; the change may have been committed". The write did commit if the last replica started in time.
- **Cause:** The write waited for the raise until its request's deadline, which exceeds the client's attempt timeout.
- **Fix:** It waits for 1 s, and is then refused with the reason.
- **Cost:** A client retries if the raise takes longer. The message still starts with "no quorum", like every such refusal.
- **Test:** `TestEarlierLevelIsOnlyReplayedUntilEveryReplicaIsUpgraded`.

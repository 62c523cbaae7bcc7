# disputed-replica-answers-reads

A replica whose state was disputed answered quorum reads, backups and "enforced".

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** `/readyz` was 503, but `rule list`, `backup save` and `enforcement` succeeded.
- **Cause:** The API and dry runs called `WaitCurrent`, which ignores the comparison of states.
- **Fix:** They call `CheckReady`, and so do status and the pending list. Each enforcement result and each poll of a watch checks
  the agreement.
- **Cost:** Operators get no enforcement answer from a disputed replica.
- **Test:** `TestDisputedReplicaRefusesReads` got 200 on six routes, unmarked status and pending answers, and a watch that
  continued.

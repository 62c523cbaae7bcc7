# superseded-replica-reports-enforced

A superseded replica answered "enforced" for a revocation that the restore had discarded.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** `version 9 enforced`, while the revived rule admitted packets.
- **Cause:** The replica kept its state machine and tracker, and operators' routes answer from them without a quorum.
- **Fix:** While a later epoch than that of the state machine is known, every authenticated route answers 503, except the metrics and a stale backup.
- **Cost:** `status` of a superseded replica is an error, which gives the reason.
- **Test:** `TestSupersededReplicaRefusesRequests`: `enforcement 1` succeeded.

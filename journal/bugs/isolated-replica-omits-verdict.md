# isolated-replica-omits-verdict

A replica without a quorum answered "enforced", unmarked, for a pending version.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The majority listed an `unregistered` machine, while the cut-off replica answered `{"enforced": true}`.
- **Cause:** `local` was set only beside pending switches, and the client and `fabricctl` accepted `enforced` despite it.
- **Fix:** Every answer without a quorum is `local`. A replica notices that loss only after a timeout, so an operator's query also
  asks the quorum, and is local if that fails within 1 s. The client and `fabricctl` do not take a local answer as final.
- **Cost:** An operator's enforcement query takes one round trip to the quorum, as a tenant's does.
- **Test:** `TestEnforcedAnswerWithoutQuorumIsLocal` got an answer without `local`.

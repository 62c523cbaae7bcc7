# revoked-operator-token-reads-status

A replica that has not applied an operator token's deletion still answers its status requests.

- **Status:** partly fixed
- **Remains:** A replica that is cut off or lags by about 1 s accepts a revoked administrator or read-only token for its status routes; for metrics and `status?local=true`, any lag suffices.
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** After the deletion has returned, the token can read identity, status, pending versions, latency, usage, metrics and
  enforcement.
- **Cause:** Those routes answer from the local state, so that they work during an outage. Identity, latency and usage did so even with a
  quorum.
- **Fix:** Those three first wait up to 1 s for a quorum read, as status, the pending list and enforcement did.
- **Cost:** A quorum read for each such request.
- **Test:** `TestLaggingReplicaRefusesARevokedOperatorToken` got those answers without a wait. Its last assertion shows what remains.

## Why the rest has no fix

A cut-off replica receives the same messages whether the majority has deleted the token or is down. In the second case it is promised to answer
the operator, so it answers in the first too. Metrics and `status?local=true` must answer without waiting for another replica.

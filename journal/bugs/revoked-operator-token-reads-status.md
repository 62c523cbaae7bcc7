# revoked-operator-token-reads-status

A replica that has not applied an operator token's deletion still answers its status requests.

- **Status:** limit
- **Remains:** A replica that has not applied the deletion of an administrator or read-only token accepts it for its status routes if no replica that has applied it answers within 150 ms, and for `status?local=true`.
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** After the deletion has returned, the token can read identity, status, pending versions, latency, usage, metrics and
  enforcement.
- **Cause:** Those routes answer from the local state, so that they work during an outage. Identity, latency and usage did so even with a
  quorum.
- **Fix:** Those three and metrics first wait up to 1 s for a quorum read, as status, the pending list and enforcement did. If that fails, the
  replica asks every responsive peer whether it has applied the token's deletion. That needs no leader, quorum, local disk or applier.
- **Cost:** A quorum read for each such request. Without a quorum, one call to each responsive peer, for up to 150 ms plus the measured latency; twice that for concurrent requests of one token.
- **Test:** `TestLaggingReplicaRefusesARevokedOperatorToken`: all seven routes accepted the token. Its last assertion shows what remains.

## Why the rest has no fix

Take a replica that gets no answer from the majority, in two executions. In the first, the majority is down and the token is valid: the replica
is promised to answer the operator. In the second, the majority has deleted the token. The replica's state and inputs are equal in both, so it
answers in the second too. Only the deletion could differ, by not returning until every replica has it. But then one failed replica would block
every revocation, which is promised to need only a majority. A lease does not help, because the first answer is promised for an outage of any length.
`status?local=true` is promised to send no message to another replica, so the same holds for it.

# delayed-join-registers-removed-replica

A delayed `POST /v1/replicas` registers a replica that has been removed since.

- **Status:** open
- **Remains:** A `POST /v1/replicas` that a proxy delivers late registers a removed name again, without a vote, or gives a stopped replacement its predecessor's addresses. Repeat the removal or the `join`.
- **Found by:** an independent check of the code, as a lead.
- **Symptom:** A request that was sent again after the removal got 200. The case of the stopped replacement is by reading; a running one causes a 409.
- **Cause:** The request names no membership that it expects, so it equals a new `join`.
- **Attempts:** None. It needs a membership version in the status, and a precondition on it that a retry and concurrent joins still pass.
- **Test:** `TestKnownBugDelayedJoinRegistersARemovedReplica`, an expected failure.

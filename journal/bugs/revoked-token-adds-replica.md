# revoked-token-adds-replica

A revoked administrator token added a replica and received the CA's private key.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** The headers of `POST /v1/replicas` were sent before the revocation and the body after it. The answer was 200.
- **Cause:** The token was checked only before the body, and the log does not authorize membership changes.
- **Fix:** `receiveBody` authenticates every route with a body again, by token id. The confirmation by a quorum moved from before
  the body to after it. `addReplica` also confirms just before its proposal, and checks again before it returns the key. A
  revocation that is committed between that confirmation and the change leaves a member without credentials, which the 401 says. A
  check in the log would make older replicas diverge.
- **Cost:** One more acquisition of the state lock per request.
- **Test:** `TestTokenRevokedBeforeTheBodyArrivesIsRefused` got 200 from `add_replica`, `trace_packet` and `stream_enforcement`.

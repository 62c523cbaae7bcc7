# renewed-token-hides-effect

A request that had added a replica or enrolled a host was answered with "had no effect".

- **Status:** fixed
- **Found by:** an independent check of the API's fixes.
- **Symptom:** 503 with outcome `refused`, if the token was deleted and created again with its secret just after the commit.
- **Cause:** The fix of `renewed-token-refused-on-lagging-replica` recognized a commit only by `committed_version`.
- **Fix:** A request records that it has committed, and then keeps its 401.
- **Cost:** None.
- **Test:** `TestTokenRenewalAfterAReplicaWasAddedIsNoRefusal` got the 503. The enrollment is covered by reading only.

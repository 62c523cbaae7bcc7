# renewed-token-refused-on-lagging-replica

A write got 401 just after its token had been deleted and created again with the same secret.

- **Status:** fixed
- **Found by:** an independent check of the API and its clients.
- **Symptom:** 91 of 3,000 writes on a follower failed without any fault.
- **Cause:** A write is authenticated in the local state, which still had the deleted token's id.
- **Fix:** Before a 401 or 403, the replica authenticates the secret in a confirmed state. If its new token may use the route, the answer is a refusal that clients repeat.
- **Cost:** A read index for each such error.
- **Test:** `TestWriteWithARenewedSecretCanBeRepeated` failed without the fix.

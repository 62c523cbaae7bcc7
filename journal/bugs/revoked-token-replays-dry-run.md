# revoked-token-replays-dry-run

A lagging replica answered a revoked token's dry run that had a fingerprint.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** 200 with the version of the first request, instead of 401.
- **Cause:** `addFingerprint` answered from a quorum read that did not check the token again.
- **Fix:** That read checks the token.
- **Cost:** None.
- **Test:** `TestRevokedTokenGetsNoVersionForAFingerprint`.

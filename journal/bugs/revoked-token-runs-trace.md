# revoked-token-runs-trace

A revoked token's trace showed rules that were created after the revocation.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** A trace whose body followed the revocation answered 200.
- **Cause:** That of [revoked-token-adds-replica](revoked-token-adds-replica.md).
- **Fix:** The same. A trace and every JSON read also check the token after the handler, which may have waited.
- **Cost:** One more acquisition of the state lock per read.
- **Test:** `TestTokenRevokedBeforeTheBodyArrivesIsRefused` got 200.

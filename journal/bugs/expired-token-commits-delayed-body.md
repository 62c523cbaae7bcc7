# expired-token-commits-delayed-body

An expired token committed a transaction whose headers it had sent before its expiry.

- **Status:** fixed
- **Found by:** an independent check of the core.
- **Symptom:** 200, while other routes answered 401.
- **Cause:** The expiry was checked only before the body. The state machine checks only deletion.
- **Fix:** That of [revoked-token-adds-replica](revoked-token-adds-replica.md), which includes transactions and batches.
- **Cost:** The same.
- **Test:** `TestTokenExpiredBeforeTheBodyArrivesIsRefused` gets 200 if `receiveBody` skips `confirmToken`.

# flooding-tenant-cannot-revoke-on-other-replicas

After one 429 and one bulk load, a tenant's revocations got 429 for a minute on the other replicas.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** A `rule_delete` was refused 28 times in 56 s.
- **Cause:** The bulk load raised the account's mean cost on every replica, and only the replica that admitted it lowered that
  again.
- **Fix:** Every replica classifies a transaction before it applies it. Bulk transactions and preparations have a mean of their
  own, which predicts only further bulk requests.
- **Cost:** The applier estimates each transaction of a tenant's token.
- **Test:** `TestBulkLoadDoesNotMakeSmallRequestsLarge` was refused.

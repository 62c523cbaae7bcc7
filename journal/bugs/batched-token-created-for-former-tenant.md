# batched-token-created-for-former-tenant

In a batch, `token_create` overtook the refused deletion of its tenant.

- **Status:** fixed
- **Found by:** an independent check of the core.
- **Symptom:** The new customer's token read and changed the former customer's tenant.
- **Cause:** The order of a batch and of a `Queue` considered only `Operation.Tenant`.
- **Fix:** Both use `ListOrderingKeys`, which adds a token's tenant and the names of tokens and hosts. `restore_release` and
  `host_decommission` pass no refused transaction.
- **Cost:** None.
- **Test:** `TestRefusalInABatchSpreadsOnlyToDependentTransactions` saw those transactions applied.
  `TestQueueHoldsBackWhatDependsOnARefusedSubmission` got another order.

# failing-batches-raise-no-alert

`FabricTransactionsFailing` ignored batches.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** 250 responses with 503 raised no alert.
- **Cause:** The rule selected only `commit_transaction`.
- **Fix:** It also selects batches, sessions and enrollments.
- **Cost:** None.
- **Test:** The case "batches time out" of `test/alerts` got no alert.

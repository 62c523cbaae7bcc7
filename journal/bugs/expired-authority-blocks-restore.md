# expired-authority-blocks-restore

`restore` refused every backup whose CA certificate had expired.

- **Status:** fixed
- **Found by:** an independent check of the fix of [init-ignores-address-constraints](init-ignores-address-constraints.md), which caused it.
- **Symptom:** `restore` exited with status 1, although the operator had a renewed certificate for the same key.
- **Cause:** `createCluster` checked the CA's validity period for a restore too, whose CA comes only from the backup.
- **Fix:** `restore` accepts an expired CA. The operator then replaces `ca.pem` in the data directory.
- **Cost:** The constraints of an expired CA are not checked.
- **Test:** `TestRestoreAcceptsAnExpiredCA`.

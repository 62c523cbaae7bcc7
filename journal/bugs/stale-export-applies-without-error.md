# stale-export-applies-without-error

`apply` ignored the stale `expected_version` of a tenant in which it changed nothing.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** It exited with code 0 and printed another client's version. A pipeline that stored it deleted that client's rule with its next `--prune`.
- **Cause:** Only a changed tenant got a `tenant_check`.
- **Fix:** Every tenant with an `expected_version` gets one, and a plan without changes is sent if one is stale. Files that list every resource of the tenant with its current values count as current, so a repeated apply succeeds. They may omit only `mac` and `ip`: a first version ignored every omitted field, and missed a port that was bound since and a peering that became a request.
- **Cost:** A repeated apply of a partial file, or of one whose active peering is only requested, with an `expected_version` fails with 412.
- **Test:** `TestStaleExportWithoutADifferenceIsRejected`, `TestExportIsStaleAfterAPortMove`, `TestExportIsStaleAfterAPortIsBound`, `TestExportIsStaleAfterAPeeringBecomesARequest`.

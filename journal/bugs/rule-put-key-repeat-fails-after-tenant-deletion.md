# rule-put-key-repeat-fails-after-tenant-deletion

A keyed `rule put` that was repeated after its tenant's deletion gave 404 instead of the first version.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** Only rules with a group or a remote network were affected.
- **Cause:** The reads that precede the commit failed the command.
- **Fix:** They leave a 404 to the commit.
- **Cost:** None.
- **Test:** `TestRulePutIsRepeatedAfterItsTenantIsDeleted` failed without the fix.

# prune-retry-deletes-concurrent-change

The retry of `apply --prune` deleted a rule that had been changed meanwhile.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** Two concurrent commands both succeeded, and a new deny rule was deleted.
- **Cause:** The retry compared the printed changes, and a deletion has only a name there.
- **Fix:** It also compares the operations with their preconditions, apart from the tenant's version.
- **Cost:** None.
- **Test:** `TestPruneRetryKeepsConcurrentlyChangedResource`: no error.

# reversed-request-needs-two-applies

`apply --prune` of two exports withdrew one tenant's peering request, but skipped the other's.

- **Status:** fixed
- **Found by:** an independent check of the latest fixes.
- **Symptom:** It exited with 0 and a warning, and `diff` then exited with 2.
- **Cause:** The planner counted a request that the same plan pruned.
- **Fix:** It ignores that request.
- **Cost:** None.
- **Test:** `TestExportsUndoAnAcceptedPeering` failed without the fix.

# unreachable-rule-blocks-export

An export with `"unreachable N"` could not be applied to an earlier copy.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** The whole `apply` failed with `id 4 is not a network of tenant "staging" or a peer`.
- **Cause:** The planner accepted that value only for a new rule, or for one with the same id.
- **Fix:** Such a rule matches nothing, so it counts as omitted: `--prune` deletes it, and otherwise it is kept with a warning. A rule listed as unreachable also no longer prevents the pruning of its peering.
- **Cost:** None.
- **Test:** `TestCopyOfUnreachableRuleCountsAsOmitted` failed without the fix.

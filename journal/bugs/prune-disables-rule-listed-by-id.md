# prune-disables-rule-listed-by-id

`apply --prune` deleted a peering that a listed rule named by id.

- **Status:** fixed
- **Found by:** an independent check of the clients' fixes.
- **Symptom:** Exit code 0, and the rule matched nothing.
- **Cause:** The check ran before the id was replaced with a name.
- **Fix:** It runs afterwards.
- **Cost:** None.
- **Test:** `TestPruneKeepsPeeringThatListedRuleNames` failed with the output of `rule get -o json`.

# prune-disables-listed-rule

`apply --prune` deleted a peering that a listed rule named.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** The first apply succeeded, and the same file then failed.
- **Cause:** Only pruned networks were checked.
- **Fix:** A rule that names another tenant's network is an error if either tenant's file would prune that peering.
- **Cost:** Such a file must drop the rule too.
- **Test:** `TestPruneKeepsPeeringThatListedRuleNames`: no error.

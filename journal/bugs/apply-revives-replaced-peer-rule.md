# apply-revives-replaced-peer-rule

`apply` kept a rule that its file replaced, and requested the peering that made it match again.

- **Status:** fixed
- **Found by:** an independent check of the fix of `peer-rule-blocks-tenant-apply`, which caused it.
- **Symptom:** After a peer ended the peering, a file changed that peer's rule from port 22 to 443. `apply` and `diff` exited with code 0. The peer accepted, and connected to port 22.
- **Cause:** Without `--prune`, the plan kept the existing rule as unreachable, although it still had the id of the peer's network.
- **Fix:** Such a plan fails and sends no request. That includes a rule with equal fields, because the tenant cannot tell whether the listed name belongs to the rule's id.
- **Cost:** Until the peer accepts, the file needs `--prune`, or the rule must be deleted first.
- **Test:** `TestApplyDoesNotKeepAReplacedRuleOfARequestedPeer`: no error without the fix.

# peer-rule-blocks-tenant-apply

`apply` failed if a rule named a peer whose listed peering was only requested.

- **Status:** limit
- **Found by:** an independent check of the clients.
- **Symptom:** 404 for the whole transaction. Two tenants with such files never peered, and a peer that ended the peering blocked unrelated revocations.
- **Cause:** The plan sent `remote_network_name`, which the controller resolves only for an active peering.
- **Fix:** Such an `allow` rule is skipped if it is new, and deleted with `--prune` if it [exists](apply-revives-replaced-peer-rule.md). For a `deny` rule, the error names `fabricctl peering request`. It is not skipped, because the peer could then accept while it is missing. An existing one is no substitute: it has an id, and the tenant cannot tell whether the name still belongs to that id.
- **Remains:** `apply` fails for a file whose `deny` rule names a peer that has ended or not yet accepted the peering, and without `--prune` also for such an `allow` rule that exists; `remote_cidr` avoids it.
- **Cost:** A second apply after the acceptance.
- **Test:** `TestAllowRuleOfARequestedPeerDoesNotBlockApply`. The end of `TestDenyRuleOfARequestedPeerIsNeverSkipped` shows what remains.

# network-rule-allows-outside-names

A port that could send only within its network could send data to the outside in DNS queries.

- **Status:** fixed
- **Found by:** an independent check of the guests' services.
- **Symptom:** With the egress rules "deny all" and "allow `10.0.0.0/24`", the switch forwarded any name to the operator's resolver.
- **Cause:** It asked whether the rules allow UDP to port 53 of the gateway address, which the network's CIDR includes.
- **Fix:** That question skips each allow rule whose `remote_cidr` is neither everything nor one address. Deny rules all count.
- **Cost:** A scan of the network's egress rules for each outside name, outside the workers.
- **Test:** `TestRuleForTheOwnNetworkAllowsNoOutsideName`.

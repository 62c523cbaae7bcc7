# host-reports-usage-of-any-tenant

A compromised host can raise the usage of a tenant that never had a port on it.

- **Status:** open
- **Found by:** an [independent check](../independent-check-operators.md) of the operators' features.
- **Symptom:** The false bytes stay in the tenant's total, also after the host is fenced or decommissioned. No record names its host.
- **Cause:** The collector stores any tenant id and port id. Ids come from one counter, so a host can guess them.
- **Fix:** None yet. Accepting only the host's current ports would lose the last bytes of each port that has moved or was deleted. Checking only the ports
  that exist gains nothing, because a false record can name a deleted one. The replica could give each host a MAC over the host, tenant and port of a binding,
  for the switch to store with the record. Its key must survive a rotation of the CA and a restore.
- **Cost:** That design adds a value for each local port to the switch protocol and to the usage files.
- **Test:** `TestHostCannotReportUsageOfAPortThatItNeverHad`

# decommissioned-host-keeps-table-after-restore

A decommissioned host whose address had changed after the backup kept its table.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools
- **Symptom:** Revocations read as enforced while the machine dialed, was refused, and delivered revoked packets.
- **Cause:** `IsRetired` needs a tombstone with the machine's address, while any tombstone of the id suppresses its verdict.
- **Fix:** `GetRegistration` also retires a machine for which `IsDecommissioned` holds: any machine with a decommissioned host's
  certificate that no verdict lists. `Apply` is unchanged. A table whose witness comes from a later restore is exempt.
- **Cost:** None.
- **Test:** `TestEveryMachineOfADecommissionedHostGetsAnEmptyTable`, which got a refusal instead of a delta.

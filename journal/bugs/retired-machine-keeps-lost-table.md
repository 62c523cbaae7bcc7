# retired-machine-keeps-lost-table

A decommissioned machine with a lost version kept its table.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions
- **Symptom:** It dialed, was listed nowhere, and delivered revoked packets.
- **Cause:** Its lost version was not below that of the tombstone.
- **Fix:** `GetRegistration` also retires a machine for which `IsDecommissioned` holds: any machine with a decommissioned host's
  certificate that no verdict lists. `Apply` is unchanged. A table whose witness comes from a later restore is exempt.
- **Cost:** A table that is ahead of the replica is emptied only with a quorum.
- **Test:** `TestEveryMachineOfADecommissionedHostGetsAnEmptyTable`, which got a refusal instead of a delta.
  `TestFormerClusterDoesNotRetireATableOfItsSuccessor` guards the exemption, and passed before too.

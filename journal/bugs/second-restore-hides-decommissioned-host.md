# second-restore-hides-decommissioned-host

After two restores, a decommissioned host kept a table of the first one.

- **Status:** fixed
- **Found by:** an independent check of earlier leads
- **Symptom:** The host was listed nowhere, and revocations read as enforced while it delivered revoked packets.
- **Cause:** `IsRetired` needs a table that precedes the tombstone, and this one had a version of a discarded restore.
- **Fix:** `GetRegistration` also retires a machine for which `IsDecommissioned` holds: any machine with a decommissioned host's
  certificate that no verdict lists. `Apply` is unchanged. A table whose witness comes from a later restore is exempt.
- **Cost:** None.
- **Test:** `TestEveryMachineOfADecommissionedHostGetsAnEmptyTable`, which got a refusal instead of a delta.

# returned-machine-is-not-awaited

A host that moved back to its former machine was not awaited for the networks in that machine's old table.

- **Status:** partly fixed
- **Remains:** A repaired machine that enrolls again with its old state directory and starts cut off is not awaited for its old networks, if its spare had the same address.
- **Found by:** an independent check of the operator's tools.
- **Symptom:** A revocation read as enforced while the machine, which had started cut off, delivered revoked packets.
- **Cause:** The machine in between had acknowledged the host's departures from those networks.
- **Fix:** From level 3, a `host_update` to a machine with a tombstone or a verdict makes all versions await the host, as a restore does, until it has
  acknowledged the update. Doing so for every new address would let a machine without any table delay all tenants.
- **Cost:** Every change is pending from such an update until the machine has synchronized. A version that the machine in between has acknowledged stays enforced.
- **Test:** `TestOnlyAFormerMachineOfAHostIsAwaitedOutsideItsSpans`, whose answer omitted the host without the fix.
  `TestKnownBugMachineThatReturnsAtTheSameAddress` shows what remains. Not tried: `enroll` could store the host's applied version as a version mark.

# returned-machine-is-not-awaited

A host that moved back to its former machine was not awaited for the networks in that machine's old table.

- **Status:** partly fixed
- **Remains:** A repaired machine that starts cut off with its old state directory before it enrolls again is not awaited for its old networks, if its spare had the same address.
- **Found by:** an independent check of the operator's tools. A check of the first fix found that it missed a spare with the same address.
- **Symptom:** A revocation read as enforced while the machine, which had started cut off, delivered revoked packets.
- **Cause:** The machine in between had acknowledged the host's departures from those networks.
- **Fix:** From level 3, a `host_update` to a machine with a tombstone or a verdict makes all versions await the host, as a restore does, until it has
  acknowledged the update. Doing so for every new address or enrollment would let a machine without any table delay all tenants.
  So `enroll` also raises the version mark to the host's applied version, and the switch discards an older store at its start.
  If a majority cannot confirm that version, the mark is the enrollment's version. A held restore needs no mark, nor does a host that has had only one enrollment.
  A running switch does not read the mark: the documented procedure stops it before `enroll`.
- **Cost:** Every change is pending from such an update until the machine has synchronized. A version that the machine in between has acknowledged stays enforced.
  With an unconfirmed version, a machine that had no spare can also lose its table until it has synchronized.
- **Test:** `TestOnlyAFormerMachineOfAHostIsAwaitedOutsideItsSpans`, whose answer omitted the host without the fix, and
  `TestEnrollmentDiscardsOnlyATableThatASpareMayHaveOutdated`, whose switch kept the table.
  The script of the first case now ends in its setup, which waits for the machine to forward by the old table; that of the second passes.
  `TestKnownBugFormerMachineStartsBeforeItEnrollsAgain`, an expected failure, shows what remains.

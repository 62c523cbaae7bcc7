# returned-machine-is-not-awaited

A host that moved back to its former machine was not awaited for the networks in that machine's old table.

- **Status:** fixed. A machine that neither enrolls nor dials is a case of the open [silent-machine-is-not-awaited](silent-machine-is-not-awaited.md).
- **Found by:** an independent check of the operator's tools. A check of the first fix found that it missed a spare with the same address.
- **Symptom:** A revocation read as enforced while the machine, which had started cut off, delivered revoked packets.
- **Cause:** The machine in between had acknowledged the host's departures from those networks.
- **Fix:** From level 3, a `host_update` to a machine with a tombstone or a verdict makes all versions await the host, as a restore does, until it has
  acknowledged the update. Doing so for every new address or enrollment would let a machine without any table delay all tenants.
  So `enroll` also raises the version mark to the host's applied version, and the switch discards an older store at its start.
  If a majority cannot confirm that version, or a restore is held, the mark is the version of the host's
  [latest installation](enrollment-discards-current-table.md). A spare that the backup lacks needs no mark, because every version from the
  restore on awaits the host. Nor does a host that has had only one enrollment.
  A running switch does not read the mark: the documented procedure stops it before `enroll`.
- **Cost:** Every change is pending from such an update until the machine has synchronized. A version that the machine in between has acknowledged stays enforced.
  Below level 3, with an unconfirmed version, a machine that had no spare can also lose its table until it has synchronized.
- **Test:** `TestOnlyAFormerMachineOfAHostIsAwaitedOutsideItsSpans`, whose answer omitted the host without the fix, and
  `TestEnrollmentDiscardsOnlyATableThatASpareMayHaveOutdated`, whose switch kept the table.
  The script of the first case now ends in its setup, which waits for the machine to forward by the old table; that of the second passes.
  `TestEnrollmentDuringAHoldDiscardsATableThatASpareOutdated` kept the table while a hold gave no mark.
  `TestMachineThatReturnsAfterASpareThatTheBackupLacksIsPending` covers the case without one.

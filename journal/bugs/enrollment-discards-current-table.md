# enrollment-discards-current-table

A host that never had a spare discards its current table after it enrolls again.

- **Status:** limit
- **Remains:** Until it has synchronized at feature level 3, a host that enrolls a third time (a second, if a restore or release 766c48d preceded) while the replicas cannot confirm its applied version discards its table, and forwards nothing until it reaches a replica.
- **Found by:** an independent check of the fix of returned-machine-is-not-awaited, which caused it. Release a8ef4fa keeps the table.
- **Symptom:** The switch stopped, the controller restarted, and the host enrolled for the third time. The switch started while the controller was
  paused, and forwarded nothing. `enroll` printed no warning. With a reachable replica, the TAP device and a TCP connection survived the discard.
- **Cause:** Replicas forget acknowledgments when they restart, so `GetMinTableVersion` could not exclude that another machine has acknowledged a
  later version. It returned the enrollment's version, which exceeds that of every stored table.
- **Fix:** From level 3 the replicated state has each host's latest installation, with a version that separates its tables from those of its
  predecessors. That version replaces the guess. Before a replica admits another installation, or the first stream after a repeated enrollment,
  it commits an empty `host_update` for a new version, and then the record. A change of address provides that version itself.
  A host's first installation is recorded in the background.
  So is a former one that a lagging replica has admitted, within 200 ms of its acknowledgment.
- **Attempts:** Level 2 cannot store the record. Omitting the mark there would let a returning machine deliver revoked packets while the revocation
  reads as enforced. Rejected by reasoning: comparing enrollment versions on the host misses a machine that ran without enrolling again, and an enrollment that a restore lost.
- **Cost:** Such an admission needs a quorum and two commits, and takes a version. One record per host.
- **Test:** `TestEnrollmentKeepsTheLatestTableAfterAReplicaRestart`, whose three cases discarded the table without the fix.
  `TestKnownBugThirdEnrollmentDiscardsTableOfLevel2`, an expected failure, shows what remains.
  By an independent check's reading, the case "third enrollment" is as strict as the expected failure that it replaces.

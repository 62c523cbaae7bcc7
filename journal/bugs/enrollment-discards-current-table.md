# enrollment-discards-current-table

A host that never had a spare discards its current table after it enrolls again.

- **Status:** open
- **Remains:** A host that enrolls a third or later time (after a restore, a second) while the replicas cannot confirm its applied version, as after their restart, discards its current table and forwards nothing until it reaches a replica.
- **Found by:** an independent check of the fix of returned-machine-is-not-awaited, which caused it. Release a8ef4fa keeps the table.
- **Symptom:** The switch stopped, the controller restarted, and the host enrolled for the third time. The switch started while the controller was
  paused, and forwarded nothing. `enroll` printed no warning. With a reachable replica, the TAP device and a TCP connection survived the discard.
- **Cause:** Replicas forget acknowledgments when they restart, so `GetMinTableVersion` cannot exclude that another machine has acknowledged a
  later version. It returns the enrollment's version, which exceeds that of every stored table.
- **Attempts:** None was built. Omitting the mark in this case would let a returning machine deliver revoked packets while the revocation reads as enforced.
- **Test:** `TestKnownBugThirdEnrollmentAfterReplicaRestartDiscardsTable`, an expected failure.

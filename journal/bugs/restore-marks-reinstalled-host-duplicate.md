# restore-marks-reinstalled-host-duplicate

A host that was reinstalled after the backup can be `duplicate` after the restore, although it has no clone.

- **Status:** partly fixed
- **Remains:** A former replica that never applied the enrollment still reports the stream, and the restored cluster cannot tell it from a cut-off original.
- **Found by:** `fabric-lab schedules --seed 73558`, in 5 of 5 runs, and in 4 of 4 on release 0.3.0.
- **Symptom:** The host was cut off, stopped, and enrolled again. The restore followed while a former replica still ran. The host's versions then
  stay pending. None is wrongly enforced. The manual's remedy for `duplicate` is to enroll the host again.
- **Cause:** A tracker takes unclosed streams from any report, also from one of another history. The earlier installation could not close its stream, and
  the restore has discarded the enrollment that refutes it.
- **Fix:** A replica that applies an enrollment records a refutation of the host's unclosed stream: its process id and the version. Reports carry refutations with the streams.
  Ignoring the reports of another history would also lose the only evidence of an original that is cut off while its clone dials the restored cluster.
- **Failed attempt:** Omitting refuted streams from the list of unclosed ones. The seed still failed in 2 of 3 runs, because the former replica reported the half-open stream as connected.
- **Test:** `TestEnrollmentRefutesAnUnclosedStreamAlsoOnARestoredReplica`; the seed passed 4 of 4 runs. `TestKnownBugRestoredReplicaAdoptsAnUnclosedStreamOfTheFormerCluster`, an expected failure, shows what remains.

# restore-marks-reinstalled-host-duplicate

A host that was reinstalled after the backup can be `duplicate` after the restore, although it has no clone.

- **Status:** open
- **Found by:** `fabric-lab schedules --seed 73558`, in 5 of 5 runs, and in 4 of 4 on release 0.3.0.
- **Symptom:** The host was cut off, stopped, and enrolled again. The restore followed while a former replica still ran. The host's versions then
  stay pending. None is wrongly enforced. The manual's remedy for `duplicate` is to enroll the host again.
- **Cause:** A tracker takes unclosed streams from any report, also from one of another history. The earlier installation could not close its stream, and
  the restore has discarded the enrollment that refutes it. That the former replica reported the stream is an inference: no other process had it.
- **Fix:** None yet. Ignoring those reports would also lose the only evidence of an original that is cut off while its clone dials the restored cluster.
  The report could omit the streams that an enrollment has refuted.
- **Test:** `TestKnownBugRestoredReplicaAdoptsAnUnclosedStreamOfTheFormerCluster`, an expected failure, shows the cause.

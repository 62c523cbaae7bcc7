# slow-commits-delay-enrolled-switch

With slow replica disks, a host that has enrolled again needs over 5 s to catch up.

- **Status:** open
- **Remains:** After a host enrolls again, its first delta awaits two commits, so slow replica disks can delay it beyond 5 s. Its missed changes are shown as pending meanwhile.
- **Found by:** an independent check of the fix of [enrollment-discards-current-table](enrollment-discards-current-table.md), which caused it.
- **Symptom:** With syncs of 0.7 s, the last of four switches synchronized after 7 to 10 s. With 1.7 s, after 14 and 17 s.
- **Cause:** `CommitInstallation` commits a version and then the installation before the session is attached.
- **Options rejected:** By reasoning; none was built. One entry for both would only halve the delay. A delta before the record would give the
  new machine a table that precedes its own installation, and the session would have to withhold its acknowledgments. Without the record, a
  returning machine keeps an outdated table while a revocation reads as enforced, which is worse.
- **Test:** `TestKnownBugFirstDeltaAfterAnEnrollmentAwaitsCommits`, an expected failure. It checks the order, not the time.

# clone-acknowledges-for-cut-off-host

A copy of a host's directories acknowledged for the original, which was cut off.

- **Status:** limit
- **Remains:** A copy of an earlier release's credentials can acknowledge for a cut-off original if it has already run under that release, or its file times do not show that it is a copy.
- **Found by:** an independent check of the documented exceptions
- **Symptom:** A revocation read as enforced while the original delivered revoked packets.
- **Cause:** A new process after an unclosed stream only set a detail, because a crash looks the same.
- **Fix:** `enroll` writes the id of the credentials directory, which is derived from its inode, into `node.pem`. A switch that finds another id says
  in its Hello that it is a copy. A replica commits `duplicate` before the first delta, and never counts that stream's acknowledgments. The process must
  first answer a probe: the first version accused the delayed Hello of an exited one. Credentials of an earlier release get the id at this release's
  first start. Without an intact store, they count as a copy if they are older than their directory, by the file's time or the certificate's issue time.
  The first fix compares the id with that of the host's last unclosed stream.
  That alone missed copies after a clean stop or a restart of all replicas. A block-level clone is `exact-clone-acknowledges-for-original`.
  Rejected by reasoning: the copied store as the signal would accuse a restored state directory. The id as replicated state is lost by a restore and
  needs level 3, and after an enrollment the first process to dial would own it, even the copy.
- **Cost:** A credentials directory that is restored from files, or moved to another file system, gives `duplicate` until the host enrolls again. So does an upgraded host without a store whose clock was over a minute ahead at its enrollment, or ahead at all if its store was copied.
- **Limit:** An earlier release allowed a restored host, which differs in nothing from a copy that has run under it. The times show nothing
  without birth times, or for a copy with new file times and no store that was made within a minute of the certificate.
  By reading, the comparison with the unclosed stream also misses such a copy if every reachable replica has restarted since that stream.
- **Test:** `TestCopyFromBeforeTheUpgradeIsReported`, the expected failure `TestKnownBugCopyThatRanUnderAnEarlierRelease`,
  `TestCopyNeverAcknowledgesWithoutAStreamOfTheOriginal`, `TestOnlyCopiedCredentialsAreReportedAsACopy` and
  `TestCopyNeverAcknowledgesForAProcessWithAnUnclosedStream`. `TestCrashReinstallationAndMoveAreNoClones`, `TestFlippedBitNeverBindsToAnotherDirectory` and
  `TestDelayedHelloFromBeforeAReinstallationIsNoClone` guard against false verdicts.

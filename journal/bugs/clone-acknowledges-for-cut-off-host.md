# clone-acknowledges-for-cut-off-host

A copy of a host's directories acknowledged for the original, which was cut off.

- **Status:** partly fixed
- **Found by:** an independent check of the documented exceptions
- **Symptom:** A revocation read as enforced while the original delivered revoked packets.
- **Cause:** A new process after an unclosed stream only set a detail, because a crash looks the same.
- **Fix:** The Hello has an id derived from the credentials directory's inode, and every replica remembers each host's last
  unclosed stream. Another id commits `duplicate` before the first delta, unless the host has enrolled since. The process must
  first answer a probe: the first version accused the delayed Hello of an exited one. The copied store was not used as the signal:
  it would miss a copy of the credentials alone, and accuse a restored state directory. A block-level clone has the same id, and
  still looks like a restart after a crash. So does any copy once the replicas that saw the stream have restarted.
- **Cost:** Restoring the credentials directory after a power loss gives `duplicate` until the host enrolls again.
- **Test:** `TestCopyNeverAcknowledgesForAProcessWithAnUnclosedStream`, in which the copy's acknowledgment counted, and
  `TestInstallationIDDiffersOnlyInACopy`. `TestCrashReinstallationAndMoveAreNoClones` and
  `TestDelayedHelloFromBeforeAReinstallationIsNoClone` guard against false verdicts.
- **Remains:** A block-level clone, or a copy that starts after the replicas have restarted, can acknowledge for a cut-off original until both dial.

# read-only-disk-reboot-revives-rule

A switch forgets a version that its read-only disk could not record. This is one of two remainders of `switch-store-rollback`.

- **Status:** limit
- **Remains:** A switch that applies a change while its state and credentials directories are both read-only, and then reboots cut off, returns to the older table; the change is shown as pending throughout.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The switch's applied version decreases, and revoked packets pass again. The API never called the revocation enforced.
- **Cause:** Only the runtime directory has the later version, and the reboot empties it. By default both other directories are
  in `/var/lib/fabric-switch`. A credentials directory on a second, writable disk closes the case.
- **Narrowed by:** `outdated-store-outlives-disk-recovery`.
- **Test:** `TestKnownBugReadOnlyDiskRebootRevivesRule`, an expected failure. A file size limit and a hard link stand for the read-only disk.

## Proof

1. The disk becomes read-only. The switch rejoins, and must catch up with a revocation. The host reboots with a working disk, cut off.
2. The host loses power at the moment of that disk fault. It boots at the same time as in 1, cut off.

Nothing was written after the fault, so the files are the same. In 2 the switch must forward by its stored table, so it does in 1.
One of three promises must therefore break: the catch-up on a rejoin, forwarding while cut off, or the version that only moves forward.

## Options rejected

By reasoning; none was built.

| Option | Why not |
| --- | --- |
| Apply no version that no disk records | It keeps the version monotonic, and the revocation stays pending. But the disk fault alone then ends all catch-up, and revoked traffic flows from the fault on, where now it flows only after a reboot without a replica. |
| Mark the store as in use, and distrust it after an unclean stop | Execution 2 has that mark too, so every power loss flushes a cut-off switch. |
| Forward only what both the stored and the new version allow | Packets would be forwarded by a mix of two versions, and the reboot revives the rule anyway. |
| Read the file system's error count | A disk that refuses writes does not record it. |

# switch-disk-rollback-revives-rule

A switch whose whole disk was rolled back forwards by the older table. This is one of two remainders of `switch-store-rollback`.

- **Status:** limit
- **Remains:** A switch whose whole disk was rolled back, or whose store was while its version mark was lost too, forwards by the older table until it reaches a replica that has a later version or remembers its acknowledgment.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The applied version decreases, and packets pass between two of its ports although their revocation was enforced.
  A current switch at the other end still drops them.
- **Cause:** The store and its version mark go back together, and the reboot empties the runtime directory.
- **Test:** `TestKnownBugSwitchDiskRollbackWithoutAReplica` and `TestKnownBugSwitchDiskRollbackWithARestartedReplica`, expected failures.

## Proof

1. An image of the host's disk is taken. The switch acknowledges a revocation. The host boots from the image, cut off from the replicas.
2. The host loses power at the moment of that image. It boots at the same time as in 1, cut off from the replicas.

The switch has the same files, clock and messages in both. In 2 it must forward by its last applied version, so it does in 1.

If only the store is rolled back and the mark is damaged, 2 has that damage too. A mark that a power loss has kept from the disk is that of
the image. Syncing marks sooner broke the 2 s bound: see `version-marks-starve-switches`.

The same holds if it reaches only a restarted replica whose disk stalled before the revocation. That replica heard the
acknowledgment in 1 and not in 2, but its disk is the same in both.

## Options rejected

By reasoning; none was built.

| Option | Why not |
| --- | --- |
| After a boot, forward nothing until a quorum answers | A rack that restarts during a controller outage loses all traffic. |
| Replicas store acknowledgments | A replica whose disk works has the version, and resyncs the switch without a quorum. A stalled disk stores neither. |
| Replicas keep acknowledgments in a file in memory | It would cover a restart of the stalled replica's process, but not a reboot, at the price of another format that can make switches discard their tables. |
| Other switches report the version that they last saw from this one | Tunnels are not authenticated, so a forged packet could flush a table. Two ports of one host need no other switch. |
| A counter in a TPM | It needs hardware that a host may lack, and a write to it before each acknowledgment. |

# silent-machine-is-not-awaited

A revocation reads as enforced while a machine that counts as stopped forwards by an older table.

- **Status:** limit
- **Remains:** A machine that was wrongly declared stopped, that starts without enrolling again after a spare took its address, or that a restore forgot and no reachable table names, forwards by its old table until it dials, while revocations read as enforced.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** Revoked packets pass between the ports in that machine's table.
- **Cause:** The replicas have only the operator's declaration, or no record of the machine.
- **Narrowed by:** `release-forgets-known-late-host`, `retired-machine-keeps-lost-table`, `returned-machine-is-not-awaited` and `expired-host-certificate`.
- **Test:** `TestKnownBugMachineWronglyDeclaredStopped`, `TestKnownBugFormerMachineStartsBeforeItEnrollsAgain` and
  `TestKnownBugMachineThatNoReachableTableNames`, expected failures.

## Proof

1. A machine is cut off and keeps running. An operator decommissions its host, and commits a revocation.
2. The machine is destroyed at the same moment, and the operator does the same.

The replicas get the same messages in both. In 2 the revocation must become enforced, or one dead machine would keep it pending
for good. So it does in 1. The machine cannot stop by itself: to it, 1 is an ordinary partition, in which it must keep forwarding.

For a machine that enrolled after a restored backup, 2 is the execution in which it was destroyed before the restore. The backup and
all reachable tables are the same as in 1, and they do not even give a name to await.

Enrolling a spare at a host's address declares the former machine stopped, because one address is one machine.

1. Machine A loses power. Spare B enrolls at its address and acknowledges a revocation. B stops, and A starts cut off without enrolling.
2. The same, but A never starts.
3. A loses power and starts cut off. There was no spare and no revocation.

The replicas get the same messages in 1 and 2. In 2 the revocation must be enforced, or no dead machine could be replaced. A has the same disk
and gets the same messages in 1 and 3. In 3 it must forward by its stored table. So in 1 it forwards while the revocation is enforced.

The limit of 65,536 declarations adds no case. By reading: a machine whose declaration was evicted is judged like any unregistered one when it dials.
It keeps its table and is listed as `unregistered`, at once if its host is gone, and otherwise once its successor has acknowledged a later version.

## Options rejected

By reasoning; none was built.

| Option | Why not |
| --- | --- |
| Tables expire without a replica | A cut-off switch must never flush its table. |
| Decommissioning awaits the machine's acknowledgment | A dead machine never gives it. A fence without decommissioning already behaves so. |
| Switches report tunnel packets from unknown addresses | Tunnels are not authenticated, so one datagram could make every version pending. Current switches drop those packets, and traffic within the machine sends none. |
| Replicas probe the machine's address | A cut-off machine does not answer, and an answer may come from the address's next owner. |

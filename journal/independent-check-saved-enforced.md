# Independent check of "saved" and "enforced"

A model that wrote none of the code read it for weak assumptions, and ran the real programs through faults that no test or
schedule had. The workload and checker were throwaway code on the lab's process launcher and the public client.

## Promises and checks

| Promise | Check |
| --- | --- |
| 1. A saved change is never lost or reordered | Versions are unique and exceed every version returned before the request. No retry commits twice. Every saved tenant exists at the end, and the replicas' versions and hashes are equal. |
| 3. A switch's version only moves forward | The versions of delivered packets never decrease. |
| 4. After "enforced", no revoked packet passes | Each rule opens its own UDP port, which is probed after each "enforced". |
| 5. A rightful switch keeps forwarding | An allowed packet every 20 ms must arrive. No host stays pending at the end. |
| A machine declared stopped is emptied once it reaches a replica | Packets between two of its ports. |

## Under load

Twelve runs of 40 s, each with three replicas, one switch and six writers. Six began on 766c48d's data and raised the level at the
start of a fault. There was no violation.

| Four runs each | Faults | Saved | "Enforced" | Probes |
| --- | --- | --- | --- | --- |
| Kill one or all; pause; one disk full; all disks full across a restart; a kill during a rejoin | 69 | 23,764 | 11,866 | 19,946 |
| Also removals and joins, with another replica killed or paused in their first 40 ms | 41 | 5,310 | 2,646 | 8,816 |
| The same after the fixes, with replicas built by Go 1.26.3 and 1.26.8 | 55 | 12,989 | 6,479 | 14,631 |

## Single scenarios

| Scenario | Result |
| --- | --- |
| A level-1 backup under a level-2 switch, with restarts during the hold; again with a raise during the hold | Traffic passes, and a revocation is enforced. |
| A rollback loses the raise and a revocation | The switch is refused and keeps the revocation. |
| A 766c48d switch is decommissioned after the raise, and boots | Emptied. |
| A restore registers an emptied machine again | It gets its table. |
| A restart on a read-only mount: the switch; all replicas | Pending with `store_error`; no loss. Both recover once it is writable. |
| The replica is paused or killed within 40 ms of a diverged switch's start, 6 times | The verdict is committed. |
| `restore` is killed at a random time, 90 times | 54 empty, 19 complete and 17 partial directories. No partial one serves. Finding 3. |
| A diverged machine, 29 versions ahead, is decommissioned or replaced | Findings 1 and 2. |

## Findings

1. **A declared machine reached the cluster and still forwarded revoked packets, while the API said "enforced".** Its lost version
   exceeded the tombstone's. The same comparison let the verdict of an unregistered machine return after its decommissioning.
   A tombstone now covers the table in the machine's verdict. That alone would let a lagging replica empty a machine that was
   registered again, so a table that is ahead of the replica needs a current state. An emptied machine gets no new verdict.
2. A replaced diverged host was listed twice as pending. Fixed.
3. After an interrupted `restore`, `run` advised `init`, and a repeated `restore` advised `run`. The latter now names a step that works.

Two guesses were wrong: that a clone's acknowledgments would prune its host's spans, and that they would count after an enrollment.
The reconciler records no acknowledgment of a host that has a verdict.

## Left

- A machine with a lost version that is declared stopped before it has dialed has no verdict, so it keeps a table that is ahead of
  the tombstone. That was reproduced, and is in the guarantees. Ignoring the version would let a former replica empty a restored
  cluster's switch. A fix must first compare the witness's epoch.
- One diverged or unregistered machine keeps every tenant's versions pending. That answer is right, because its table is unknown.
- Go 1.27 was not available, so the two builds had the same Unicode tables. These runs had no partition, no power loss, no five
  replicas and no traffic between hosts.

# Independent check under faults of the host

A model that wrote none of the code ran the real programs at bdb1212 through faults that other programs and the kernel
cause on a machine. The checker was a throwaway Python client and is not committed.

## Method

Three replicas, three switches with two workers each, and six Linux guests of two tenants with the same addresses ran in
network namespaces, with their state on tmpfs. The load ran throughout every fault.

| Promise | Load | Check |
| --- | --- | --- |
| 1. A saved change is never lost or reordered | Two sessions of batches, retried on random replicas | Versions are unique and increase. Each saved tenant exists at the end, with its returned version. |
| 3, 4. No revoked packet passes after "enforced" | Each rule opens its own UDP port and is then deleted | The last 12 enforced revocations are probed every 100 ms, on one local and two remote guests. |
| 4, 6. No packet crosses between tenants | Each datagram names its tenant | A raw socket in each guest |
| 5. Connections survive restarts, moves and migrations | Five TCP streams whose replies no rule allows | Every byte is compared. Each stream advances within 35 s of a fault's end. |
| 5. Nodes recover by themselves | | No process exits, every switch is ready, and new revocations are enforced. |
| A guest's frames never reach the host | Datagrams to a port whose macvtap device is not open | A UDP socket of the host |
| A port's connection limit holds | Connections up to a limit of 5 | After two close, exactly two more open. |

As a control, the checker treated "pending" as "enforced" while half of the controller's packets were dropped. It reported 50 late datagrams.

## Scenarios

No run lost or reordered a saved change, delivered a revoked or foreign datagram to a guest, or altered a byte.

| Fault | Result |
| --- | --- |
| No free file descriptor: all switches during a migration and a 3,000-rule change; one during an unbind; each replica during large transactions | Passed |
| A file size limit on a switch, and on one to three replicas; a switch restarted on a full disk after 60,000 new flows | Passed |
| Errors injected with strace into a switch: `sendmmsg`, `recvmmsg`, `writev`, store writes, and netlink, `epoll_ctl` and `ioctl` while it creates a device | Passed |
| The same into the leader: `EIO` from syncs and writes, `ENFILE` and `ENOMEM` from `accept4` | `ENOMEM` ends the replica with a clear error. The others passed. |
| A running replica's `raft/`, end mark or log is deleted, and then all replicas are killed | Passed |
| The underlay's address or device is deleted and restored; its MTU falls to 1,300 and to 100 | Passed |
| `nft flush ruleset`; a firewall that drops all output, or resets controller streams | Passed |
| 8 rounds of one-way partitions, each with a move and a killed replica | Passed |
| 25 migrations, each with two of: a limit, address or rule change, a disabled port, a fence, both switches killed, a deleted table | Passed |
| A migration's source dies and is fenced; its target is dead and another is chosen | Passed |
| The connection limit across 14 restarts, moves, and completed and aborted migrations | Passed |
| A rolling upgrade from 766c48d with migrations between the releases, and the raise during a migration; a downgrade before the raise | Passed |
| A restore with batches in flight, after a move that the backup lacks | Sessions end with `unknown_session`, and traffic continues. Finding 2. |

## Findings

| | Finding | State at 7e7620b |
| --- | --- | --- |
| 1 | **A renamed TAP device leaves the host filter.** Its nftables chain is bound by name, and the switch writes through its descriptor. On Linux 7.3, 5 of 5 guest datagrams reached a socket of the host while the switch was ready. | Open |
| 2 | **`restore-status` lists unchanged rules** as added or removed when a host would gain or lose a whole network. The manual then tells the operator to repeat a revocation that never happened. | Fixed by 7e7620b and checked again, also with rules that did change |
| 3 | With a full log pipe, a switch enforced nothing after a replica's death, and two live replicas committed nothing. | Fixed by 312875d and checked again |
| 4 | When the log's reader exits, both daemons die of SIGPIPE at their next record. | Fixed by 03afae1 and checked again |
| 5 | A deleted connection file was not created again, and the switch stayed ready. Truncating it ends the switch with SIGBUS. | Deletion fixed by 6514139 and checked again; truncation documented |
| 6 | A port that moves to a stopped switch and then to a third one loses its connection entries, which its first host still has. Replies are dropped. | Open |
| 7 | A switch whose state directory is deleted writes to the unlinked table. Once it needs a new file, it stays at `store_error`. | Open |
| 8 | A TAP device that another program sets down stays down, and the switch stays ready. | Open |

## After the changes to connection tracking

7415f99 restricts who gets a port's entries, and 95460da changes TCP tracking. At 95460da, 15 migrations, the partitions,
the connection limit, the upgrade and the restore had the same results. A network's last port on a host kept its connections
through 12 moves, with the former switch stopped, cut off or without its table, or the new one stopped. A former switch with
neither a table nor a controller gave no entries for 20 s, and gave them once it had synchronized.

## Not covered

Power loss, clock steps (the lab's schedules have both), memory exhaustion, five replicas, real VMs, and every time bound:
the machine's load average reached 150.

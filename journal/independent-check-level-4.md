# Independent check of level 4, upgrades and the packet path

A model that wrote none of the code checked the changes from 0.3.0 to 7c0ae76, without the distribution of changes.
The first runs used 91b8caa. Those of stored data and of 0.3.0 were repeated on 7c0ae76, which the counts below are from.

## Findings

| Finding | Outcome |
| --- | --- |
| The new [reset without an entry](bugs/no-reset-after-host-failure.md) broke promises 3 and 4. A receiver with an earlier version delivered it, with any payload, by a rule that the sender's host had revoked. | Fixed in 9b712e0. A receiver of 0.3.0 still delivers such a reset without data while the revocation is pending on it. |
| [A write during an unfinished upgrade](bugs/unfinished-upgrade-hides-its-refusal.md) timed out instead of getting its 503. | Fixed in c945fd4. |
| `TestRepairEndsAtAStorageError` had become weaker: its hook failed every fetch, so it passed without the `break` that it tests. | Fixed in 415495b. |
| The guarantees had lost the rollback of a first replica and the slow catch-up after an enrollment. They said that no bandwidth is shared by tenant. The README's example lacked two lines of output. | Fixed in 829ab36. |
| If the log is damaged, the load that runs beside its reading can warn "cannot load the snapshot with its increments" with "file already closed". | Left. The repair follows as usual. |

## Method for stored data

Three replica processes took random transactions for minutes: the templates of the trace tests, reused idempotency keys, batches, fences,
and transactions of 150 operations, which are prepared. About half were rejected. One writer recorded each version that it was given.
After each series, every replica saved a stale backup. The decoded backups were compared section by section, with the history, keys, sessions
and the texts of rejections, and then by their indexes. Every recorded version had to exist.
Unless all replicas failed, the first one never restarted.

Some first comparisons differed in closed span intervals at equal versions. A prune takes no version, and had committed between two backups.
The later runs repeat a comparison only if the first replica's own state has changed during it.

| Fault | Count | Result |
| --- | --- | --- |
| SIGKILL at random, while a file is staged, and of all replicas | 7, 16, 3 | Equal, nothing lost |
| An increment with a flipped bit, truncated, deleted, replaced by another, or a directory | 9 | The same |
| A flipped bit in the snapshot or the log, an empty `raft/`, `accept-copy` | 1, 1, 1, 2 | The same |
| Power loss of one replica and of all three, during or just after a staged write (ext4 on a loop device, shut down without a flush) | 24, 12 | The same |
| A full tmpfs, with 0 to 4 MiB left, also across a restart | 6 | The same. Six increments could not be written. |
| Restore from the backup of a restarted replica, load, and a restart | 1 | The same |

About 100 of the loads used increments. None fell back to the log because an increment did not match its snapshot.
`TestSnapshotAndIncrementsReproduceState` also passed with 250 seeds.

## Upgrades

| Check | Result |
| --- | --- |
| Replicas of 0.3.0 and 0.4.0 under that load, with a rollback, and a snapshot transfer to a replica of each release | Equal in all sections after 79,845 versions |
| The raise to 4 | Refused beside 0.3.0. Equal afterwards. 0.3.0 refuses the raised directory, and leaves it usable. |
| `fabric-lab upgrade` with 4 seeds, and an upgrade with guests on TAP devices and an open connection | No violation |
| Three replicas, a backup and two switch stores of 0.1.0 and of 0.2.0 (on 91d4e2b) | Every network, port, rule and peering is unchanged after the automatic raise, and after the restore. A stored table loads without a replica. Both tables equal their targets at level 4. |
| `TestPreparedTransactionsEqualSerialOnes` with 150 seeds, up to 11 transactions of the provider and other tenants after each fork, and a raise from 3 to 4 | Equal, with 15,109 installed and 2,100 outdated preparations |
| The exported names, fields, tags and signatures of `client` | Only additions, and one tag of the schema. One load generator built against either release works with both. |
| Random ids | They are below 2^48, so a device name has 14 bytes and a JSON number is exact. A search found no conversion to 32 bits. The console was not opened. |

## Packet path and tests

The stages, the dependencies of a decision, the cache key, the uplink's queues, the fragment checksum and DHCP were read against 0.3.0, and not
fuzzed. Only the reset was wrong. A queued frame passes all stages again, so a revocation applies to it.

The deleted tests of the client, the CLI, the API, the state machine, consensus and the packet path were renamed, moved or replaced, or tested code for
releases before 0.3.0. For the state machine, the API and the CLI, only the removed lines were read. The Makefile runs every check that it did.
CI no longer upgrades running processes of 0.1.0 and 0.2.0.

| Injected defect | Caught by |
| --- | --- |
| The cache ignores the wide part of a key | `TestEveryBitOfKeySelectsAnotherEntry` |
| A moving backlog counts as silence | `TestEchoBehindAMovingBacklogIsNotOverdue` |
| The client's queue holds nothing back after a refusal | Two other tests of the queue, but not `TestBothSidesOfPeeringKeepTheirOrderAfterRefusal`, whose replica now keeps the order itself |

Not run: a state of the region's size, a dispute between replicas that have increments, and live migration between switches of both releases beyond what `fabric-lab upgrade` does.

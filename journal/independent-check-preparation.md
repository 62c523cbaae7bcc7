# Independent check of prepared transactions, standbys and the table store

A model that wrote none of the code read the speed work for ways to break a promise, and ran the real programs through new
kinds of fault. Each run had three replicas, three switches and six guests on TAP devices. The harness was throwaway code.

## Promises and checks

| Promise | Check |
| --- | --- |
| 1. No saved change is lost, reordered or applied twice | Versions are unique and in real-time order. Concurrent requests with one key get one result. Each policy read equals a replay of the accepted rule and port operations up to its version. |
| A preparation is only a cache | All replicas return equal policies and groups, and each lists every accepted version in the tenant's history. |
| 4. After "enforced", no revoked packet passes | Each rule opens its own UDP port, which is probed. In the racing runs, half of the revocations are part of a large transaction. |
| 5. A switch stores what it acknowledges, and keeps no stale entry | A restart without any reachable replica has the acknowledged version. The final difference of each table is empty. TCP streams survive. |
| 6. A tenant's requests take bounded memory, and get no other tenant refused | Peak RSS of the replicas, and the statuses of other tenants' requests. |

## Runs without a violation

| Scenario | Amount |
| --- | --- |
| Large, small, batched and dry-run transactions of three tenants race on all replicas, with peerings, moves, fences, decommissioning and token rotation. Replicas and switches are killed or paused, logs are erased, and packets are lost in one direction, above a size or with resets. | 5 runs, 2 of them with the race detector; 4,274 commits and 665 policy reads checked |
| A switch is killed during large deltas | 86 kills, 31 of them within about 20 ms of seeing a temporary store file |
| A tenant is replaced under its name, or its token is revoked, during its large transactions | 139 replacements |
| A replica is removed, and then is the only one that is not paused | 8 times |
| Former replicas are paused across a restore, and resume while the restored one is paused | 2 times |
| Traces on both switches equal a linear scan, with rule and group counts around each threshold of the classifier | 1,590 answers |
| Four tenants apply 1 to 1,000 rules every 3 s beside the load of finding 3 | No refusal |
| The racing load during an upgrade from 766c48d, a downgrade and the raise | 2 runs. The harness reported only expected differences: 766c48d lacks `table_bytes`, the new fields and a new route. |
| Random schedules; upgrade checks | 85 and 5 new seeds |

## Findings

All four came from reading. The random runs found none of them.

1. **One batch of about 60 KB took every replica from 50 to 560 MiB or more, and had no answer in 60 s.** It deleted the same network of
   4,900 rules 900 times. Each deletion got a fork, although only the first could be used. Now only a tenant's first transaction in
   a batch is prepared, and the batch takes under 10 MiB.
2. **Replicas could diverge.** The rollback of a tenant's deletion, as in a dry run, built a new index whose revision started again.
   An outdated preparation then matched, and installed a stale peering. A later `network_delete` returned a version on every replica,
   and left the network on that one. A fork now also compares the index. `preparation_rollback_test.go` has the history.
3. **Eight tenants added 410 to 590 MiB with 40 concurrent transactions each.** One rule and 127 `tenant_check` operations were estimated
   as small, but each fork rebuilt a conflict index of 9,900 rules. The estimate now includes the tenant's size, and the growth is under 40 MiB.
4. **The lab's `single_application` check had slack.** Unrecorded commits after the last recorded one excused gaps anywhere in the run.
   Each now accounts only for its own version.

Two guesses were wrong: that a host without segments would get its target before the pending publication, and that a restore would
keep reserved ids.

## Left

- The checker infers the id of a port that it could not read. It still checks the host and MAC of each delivery, but cannot see a
  reused id of such a port that receives no packet.
- A tenant can avoid preparation, with a peering across tenants or with a large transaction that is not the first of its batch.
  Only admission bounds that time on the applier.
- The machine was overloaded, so no time bound was judged. Apart from the schedules, stores and logs were on tmpfs, with no power loss.
  No run had five replicas.

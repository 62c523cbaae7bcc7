# Independent check of the API, fabricctl and the upgrade

A model that wrote none of this code checked it with a throwaway Python client, on the real programs of `fabric-lab up`
(3 replicas, 2 switches). The client shares no code with the repository. It sent no packets.

## Promises and their checks

| Promise | Check |
| --- | --- |
| 1: saved changes are kept and ordered | Reads on any replica equal the client's model. Versions are unique and in real-time order. A lone replica commits nothing. |
| 1: a retry returns the first result | Random earlier keys are sent again, also after the raise and restarts. All tenants use the same key strings. |
| 2: conflicts are rejected and named | The client predicts the result of every rule change. |
| 4: "enforced" is true | After a sample of such answers, the table read from a switch has that version. |
| 6: records | After another tenant has filled the window and the archive, each history lists exactly the tenant's commits, and equals its resumed watch. |
| 6: secrecy | No history has another tenant's token or rule names, and no transaction's response has a host name. |
| Replicas agree | State hashes, and the sizes and CRCs of the 84 MB snapshots, are equal on all replicas after restarts. |

## Runs

Five tenant tokens sent changes and reads to random replicas. A sixth sent 220 transactions of 1,000 peering operations with long
names. The faults were: leader killed twice and paused once, both followers killed, a switch paused, and all replicas killed.
An upgrade run first replaced 766c48d's programs node by node under that load, and raised the level.

| Run | HTTP attempts | Transactions (committed) | Repeated keys | Tables read | Violations |
| --- | --- | --- | --- | --- | --- |
| Upgrade | 29,455 | 16,772 (12,175) | 3,583 | 742 | 70 |
| New cluster | 13,991 | 7,638 (5,531) | 1,793 | 328 | 81 |
| Upgrade, after the fixes | 23,795 | 13,403 (9,744) | 2,930 | 601 | 0 |
| New cluster, after the fixes | 11,193 | 5,966 (4,370) | 1,524 | 252 | 0 |

Further scenarios: keys across a restore and a tenant's recreation, and about 50 malformed or ambiguous requests, files and flags.
56 `fabricctl` command lines ran with the old and the new program at both levels, and were compared with a cluster of 766c48d.

## Fixed

| Finding | Cause | Test |
| --- | --- | --- |
| A tenant's wait that spans a restore answered "enforced" while the revoked rule was back. This breaks promise 4. | The cursor's version was not checked, and every host passes a discarded number. It now answers 410. | `TestTenantWaitFailsIfRestoreDiscardedItsChanges` |
| After a transaction of only `tenant_check`, a tenant's history had an entry above its page's `version`. All 28 printed violations were this. | The visible version ignored that operation. A scan ends there, so history and watch would skip a second such entry. | `TestTenantReadsEveryEntryUpToItsVisibleVersion` |
| The retry of a committed raise answered 409 while a replica was down. | The check of the nodes ran before the key was read. A committed level now skips it. | `TestRetryOfFeatureLevelSetReturnsFirstResultWhileReplicaIsStopped` |

Each test failed before its fix. Wrong guesses: a peer cannot add to a tenant's history by repeating operations on an active
peering, and a recreated tenant does not get the former tenant's stored results.

## Changed tests

The changed tests of these packages are as strict as before, with one exception: the test of the backup commands moved to their
new names, which left the `snapshot` aliases untested. It now uses both.

## Left

- A key first used at level 1 belongs to its token, so a retry with a rotated token commits again after the raise.
  Format 1 stores only a hash of the token id and the key.
- At level 2, 766c48d's `fabricctl apply` cannot remove a port's last group, because it omits `groups`. It gets a clear 400.
- At level 1, the new `fabricctl` cannot create a tenant from an export with `remote_network`. It gets a clear 409.
- `effective_mtu` is absent on a cluster with only synthetic ports, so this check never saw it.
- Not covered: network partitions, damaged disks, and the expiry of keys.

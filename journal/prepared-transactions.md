# Large transactions off the applier

## Problem

One transaction held the single applier for up to 260 ms, and dry runs and reads took its lock. Other tenants' p99 in `noisy-tenants`
was 787 ms. For a p99 near 10 ms, the applier may be blocked for less than 1% of the time. Pacing can do that to a flooding tenant, but not
to one that legitimately replaces 5,000 rules every second, which took 63 ms each time.

## Options

Only the last was built. The others were rejected on estimates.

| Option | Why not |
| --- | --- |
| A binary log format and cheaper operations | At best 2.5 µs for each operation, so 25 ms in every second. |
| A wholly persistent state | Every ordinary change would copy tree nodes and replace hash lookups with searches. A large write would still be serial. |
| Executing in slices, with the tenant locked | Reads and snapshots need the tenant's old state meanwhile. |
| Two log entries, one to stage and one to commit | Staged bodies become replicated state, with expiry, in every snapshot. |
| A preparation that is only a cache | Chosen. The log and the meaning of an entry stay, and a replica that lacks the cache has the same result. |

## Design

A *fork* is a copy-on-write copy of one tenant. Before a replica proposes a transaction of at least 128 writes, it sends the entry to the
others. Each decodes it, and executes and compiles it on a fork. When the entry commits, `Apply` checks that nothing the fork read has
changed, and replaces the tenant's indexes. Otherwise it executes the entry as usual. Large reads and dry runs use forks too.

Three things depended on the position in the log:

- **Ids.** They are in tree keys and encoded entries, so they cannot be changed afterwards. A small entry now reserves a range for the tenant, on which
  all its operations draw first. A range named in the command was rejected: a duplicate of that command would reuse the ids.
- **The version.** Prepared records hold a placeholder, and the history of values keeps it.
- **Global indexes.** Ports and rules are now indexed only under their tenant. Hosts refer to ports by id.

A rejection without an idempotency key is a linearizable read, so it is answered without the log. With a key it must be stored, so it is prepared everywhere.
A body of 32 KiB or more is compressed, because later entries wait while it is sent and synced. Snappy's ratio is at most 22, which bounds what a
limit on log bytes can hide. The gain of compression was not measured by itself.

## Result

`go test ./internal/controller/compiler -run xxx -bench ApplierTime -benchtime 3x`: CPU time in ms, at 2,000 hosts, one run on 32 cores.
The serial time includes decoding. Neither includes queuing the updates for the switches.

| Transaction | Serial | Prepared |
| --- | --- | --- |
| Delete 5,000 rules and put 5,000 | 63 | 0.9 |
| Delete 15,000 ports and create 15,000 | 151 | 1.7 |
| Move 2,000 ports | 9.5 | 1.6 |
| 4 MiB of groups | 133 | 2.9 |
| Delete a network of 9,000 rules | 11 | 0.4 |
| 4 MiB of alternating peerings | 131 | 0.8 |
| 90 peerings with a network on every host | 8.2 | 8.2 |

## Mistakes

- The first installation still built the history's summaries and looked up every port for the version hash: 2.5 and 13 ms for the first two rows
  on a loaded machine, against 1.5 and 5.8 after both moved to the fork.
- A second reservation between preparation and commit changes the ids. The first validation missed that. It was found by reading, and the property test now interleaves reservations.
- A fork crashed on listing a peering with another tenant. The property test that compares a fork's answers with its origin's found that.
- Every large transaction of a batch was prepared. An independent check sent 900 deletions of one network of 4,900 rules in 62 KB, and each replica
  grew by over 500 MiB. Only the first transaction of a tenant can use its preparation, so only that one gets one.
- A tenant's revision counter could return to an old value, because the rollback of its deletion builds a new index. An outdated preparation
  then matched, and replicas diverged. An independent check found it. The validation now also compares the index's identity.
- A costlier request than any transaction was a query of 1,000 versions. Each decoded a whole history entry under the read lock, and other tenants' median rose to 1 s.
  A part now stores its scope before its summaries, and a query stops there.

## What stays serial

Admission charges these as the applier's work, and paces them:

- everything at feature level 1, and a replay of the log;
- transactions on hosts, on several tenants, or that create or delete a tenant (50 ms for a tenant near its quotas);
- a transaction with an `expected_version` of a record that it wrote itself, and an administrator's whose error or dry run describes another tenant's network;
- a transaction whose tenant changed after its last preparation. The proposer prepares up to three times. Holding back the tenant's other writes
  was rejected, because a batch of several tenants would then wait for one of them;
- all but the first transaction of each tenant in a batch, and changes of spans that a prune or another tenant has modified since the fork.

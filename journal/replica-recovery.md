# Replica recovery

## Problem

The Raft library assumes that a member keeps its term, vote and log. Take replicas A, B and C, where
only A and B stored a saved change. If B returns with an empty or old disk while A is down, B and C
elect a leader without the change. The library does not notice, or panics later. Yet two replicas with
intact disks must restart without the third, so "always wait for everyone" is not an answer.

## Decisions

**One path for every unusable disk.** An empty, corrupt, copied, contradicted, removed or fenced
directory leads to the same join request. The other replicas commit one entry that retires the old
Raft id and adds a new one as a learner. That commit needs a majority without the damaged replica,
which is exactly the condition under which no saved change is lost. The joiner then fetches a snapshot
and only then creates a Raft node, so there is never a voter with an empty log. Adding a new replica is
the same path. Restarting as a learner under the old id was rejected from the library's source: a
learner answers vote requests.

**Only one replica is bootstrapped.** Giving each initial member the same member list would let a
repeated `init` on an erased machine recreate a voter with an empty log. A first version kept the list
and refused requests until all had joined. No command used it, so it was removed.

**File identity.** The inode number alone misses `cp` over the existing files, and inode numbers are
reused after `rm`. The ctime of a file that is never modified catches the first, the birth time the
second. The cost is that `chown -R` looks like a copy. If that hit all replicas and each discarded its
log, the cluster would be gone. So suspect state stays in place until a majority has admitted the
replica, and `accept-copy` reverses the verdict.

**Evidence is compared by term first.** "The log is shorter than an acknowledged index" is not
evidence, because a later leader may truncate an uncommitted suffix. It is evidence only while the
disk's term equals the acknowledgment's. Evidence kept only in memory fails when all replicas restart,
which is the typical moment of a VM rollback, so every log record stores it (about 20 bytes a peer).

**Witnesses gate on term and index separately.** Raft's own ordering, term before index, would admit
a candidate with a later term and a shorter log. Any log that holds the witnessed entry ends at or after
both its term and its index.

**A restore is fenced by the operator, not at start.** The first plan had the restored replica call
the former members at once. A rehearsal on a spare machine would then have stopped production.

## Gaps in the library that the engine closes

These were found by reading its source.

| Gap | Consequence | Remedy |
| --- | --- | --- |
| With asynchronous writes, `MsgVote` leaves before the term is durable | A candidate that crashes can win the same term twice | Sent after the write |
| A sole voter answers ReadIndex before it commits in its term | Stale read after a restart, as the stored commit index lags | Reads wait for an entry of the term |
| A follower whose committed entries differ from the leader's answers with its commit index | Two histories continue silently | Checked before each append |
| A snapshot replaces the configuration while older changes wait for the applier | The older change is applied on top | Changes older than the snapshot are skipped |
| A voter can hold a promotion without knowing that it committed | If the leader is then erased, the voter needs it forever, and its longer log blocks the new voter | The commit index is taken from peers' evidence |

## What tests found

- A replica that was already fenced had no engine, could not answer, and was reported as unreachable.
  Fencing became a call of its own.
- The first torn-write rule compared sequence numbers, and took a write that ended inside the sequence
  number for damage. A test that cuts the last record at every byte found it.

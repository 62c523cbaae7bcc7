# Retention of history and idempotency keys

## Problem

Both stores were one FIFO queue for all tenants. 68 transactions of one tenant emptied every other tenant's history, and
turned their enforced versions pending. 204,000 rejected requests evicted another tenant's key, whose retry then restored a revoked rule.

## History

| Option | Result |
| --- | --- |
| A fixed size for each tenant | Not built. 256 KiB for 20,000 tenants is 5 GiB, and one large transaction exceeds it. |
| One budget, evicting from the largest tenant | Not built. Once it is full, a large entry is evicted by the next commit, before a watch has polled it. |
| The old queue as a window, then an archive that evicts from the largest tenant | Chosen. Watches keep a gapless window, and a tenant keeps at least an equal share of the archive. |

Notices of peering requests have an owner of their own in the archive, and expire without a 410. Otherwise a stranger could
end a tenant's watch.

The first archive kept fragments in two B-trees, by owner and by version, and archived old and new values too.
`BenchmarkChange/reference` went from 17.7 to 41.9 µs over 800,000 changes, with 7.6 s of 26.7 s of `Apply` in the archive. One queue for each
owner and a heap, and no archive of values, left 1.7 s of 22.7 s over 1,000,000 changes: 32.0 µs against 21.4. Each figure is one run
on a busy 8-core machine. Encoding values is 2.4 µs of the rest, the protobuf entry 1.6, and the networks' last versions 1.1.
Values can be archived by setting `valueArchiveSize`, at about 3.5 µs for each change.

A watch by tenant name first followed the tenant's id, which a resumed watch does not have. It now matches the name
in the records. A property test against an unlimited history found that this skipped a deleted tenant's archived
entries while its deletion was still in the window. That case is now a 410.

## Idempotency keys

| Option | Result |
| --- | --- |
| A fixed count for each tenant | Not built. It is either too small for a burst, or unbounded in total. |
| Refusing requests when the store is full | Only as a last bound. As the rule, 1,000,000 keys would cap the cluster at 1,100 keyed changes/s. |
| A queue for each owner, shortened to 2 minutes only above an equal share | Chosen. The client retries for 15 s. |

Scoping keys to the tenant, or to all administrators, makes a retry survive a token's rotation. But two programs with
their own tokens may both use the key `1`. So an equal body returns the first result, and a different body is a
separate request while the first token exists.

## Memory

`BenchmarkSnapshot/1100000_changes` fills every store. The live heap grew from 172 to 311 MiB, the snapshot from 80 to 134 MiB,
and decoding with compilation from 1.4 to 2.3 s (3 iterations each, on the same busy machine).

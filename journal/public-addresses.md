# Public addresses in the controller

## Problem

Gateways need the map of all public addresses, and hosts need their ports' addresses and the list of gateways. No change may cost O(hosts), and
a released address must not get a new owner while any switch can still forward for the old one (promise 7).

## Where the entries live

| Option | Result |
| --- | --- |
| Two more segments, and the address in the port's entry | Chosen. Update logs, resyncs, spans, relays and the enforcement status work unchanged, because a gateway counts as a binding in both segments. |
| A segment for each host with its ports' addresses | An attachment would reach only the port's host. But it adds up to 30,000 segments with their logs, and a move would write two of them besides the network, so every scope would have to name them. Not built. |
| The list of gateways on every host | A change of a gateway would await hosts that never use one. Instead a host joins the list's span with its first port that has a public address. |

So an attachment reaches the gateways and the span of the port's network, as a change of the port's groups reaches that span. In a network on
16,000 hosts that is far more than the one host that needs it.

A tenant's enforcement scope first included the gateways' table always. One unreachable gateway then kept every tenant-wide wait pending, also for
a change of rules. Now the scope includes it only if the tenant's mappings changed.

## The quarantine

Acknowledgments are not in the Raft log, and Apply must be deterministic.

| Option | Result |
| --- | --- |
| Commit the end of each address's quarantine | One entry for each release, and a backlog of them after an outage. |
| Commit one version that all present and former gateways have applied | Chosen. An address is quarantined while its release is above that version. The question is the ordinary "is this version enforced on that segment", so former gateways and decommissioning need no code of their own. |
| A timer | No length is safe against a partition. |

The leader checks every 200 ms. That alone made `delete --wait` followed by `create --address` fail, so a single transaction that a quarantine could block
checks first. Batches do not, to keep their path free of waits.

A tenant could have exhausted a pool by allocating and releasing while one gateway was unreachable. It now cannot allocate while more of its releases
are quarantined than its quota.

After a restore, only the latest table among the gateways confirms allocations. An older table may predate a release that the lost history
completed.

## Port blocks

A block has 1,024 ports, so an address serves 63 ports. The lowest free block goes to the port that has waited longest. Exhausted blocks are a status and
not an error, because otherwise a network's address would make the creation of a VM fail. A size for each network was left out: changing it
would move every block, and a port reuses its source ports across destinations anyway.

## How the lab checks it

The lab cannot know when a quarantine ends. Predicting a delay would test nothing near the limit, so it repeats a rejected allocation until it commits.
The checker does not trust the table that a switch claims: it finds the newest allocation that both the port's host and the gateway may have had, and
requires that no later one was saved before the packet was injected.

Two wrong guesses:

- Only the new flows would pass a gateway. But once a port has a public address, the lab's cross-tenant probes, whose destinations are in no connected network,
  leave the fabric. They are now checked as outside traffic.
- A change of a gateway's role could wait for all earlier changes, as a fence does. An allocation then waited for the end of that gateway's partition, which was
  queued behind the change of role.

The build without the quarantine is caught by the small version of `address-handover`, and so is a gateway that accepts any sender. The lab also found that a gateway
shed allowed packets after it had been descheduled for a few milliseconds: in 4 of 8 runs on a busy machine, and in none once it tolerated a backlog for 20 ms.

## Cost

[The figures](../docs/performance.md#public-ips) show attachments as fast as other changes, but those 6 and 22% slower at p99 than in `reference`, in two pairs of runs.
The cause was not isolated. That profile has a ninth more changes, most moves and deletions of ports also await four gateways, and the switches used 19 to 27% more
CPU time, presumably for the probes of gateways and for the cross-tenant packets that now leave the fabric. A third pair, with the Raft logs on a disk that other work
saturated, had a p99 of 212 ms for attachments, 206 for the others and 243 in `reference`.

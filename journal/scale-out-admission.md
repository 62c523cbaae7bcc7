# Admitting a scale-out

## Problem

The region's largest network must gain 1,000 ports a second, thousands of them on hosts that are new to it. Three estimates stopped that in 0.3.0.

| Estimate | For 64,000 ports on 16,000 hosts | Limit |
| --- | --- | --- |
| The charge for a join: 4 µs per entry and 10 ns per byte | 0.28 s | 20% of a core, so under one join a second |
| The batch budget: the whole segment for each join | 11 MB | 32 MiB, so three joins in a batch |
| The charge for bytes × span, at a fixed 4 GB/s | 0.18 ms per port, and 0.7 ms per join | The same 20%, which 1,000 ports a second exceed on any hardware |

With update logs but these prices, `region-scale-out` at 30,000 hosts committed about 60 such changes a second, with a p50 of 62 s and 250,510 refusals.
A fixed price per byte is also wrong for every machine but one.

## Prices

- **A peering still pays for installing its segments.** That price stopped a tenant that toggled one on shared switches ([admission by cost](admission-by-cost.md)).
- **A binding pays that price divided by the number of hosts:** 9 µs in the region, and a third of it on three hosts. Only an operator chooses hosts.
- **The batch budget counts a host from its third join in one batch.** The second would be a coincidence in most batches of a scale-out.
- **Operators pay nothing for bytes.** Congestion bounds those instead.
- **A span counts as its share of 2,000 hosts.** A tenant's own token paid 2 µs per host, so by arithmetic 7 changes a second of the largest network would have made it flood.

A price that charges the departure instead of the join was rejected, because an evacuation is all departures.

## Congestion

The reconciler names the networks whose changes its switches do not take in time. The question was how to delay them inside a batch, which mixes tenants and is its session's only one in flight.

| Option | Result |
| --- | --- |
| Hold the batch | Another tenant's revocation in it, or behind it in the queue, waits for up to a second. |
| Refuse the network's transactions with 429 | Nothing else waits, but every congestion refuses requests. |
| **Commit them, and mark their results.** The queue then sends 80 a second of that tenant until a result is unmarked. Beyond an allowance, refuse. | Chosen. A client that ignores the mark gets the second option. |

The first two were not built. A single transaction has no such neighbors, and waits.

## Measurements

The lab with 7,500 hosts, of which 20 were real, on 16 CPUs that other work also used, with 0.0% steal. One run each. Times are p50 / p99 in ms.

| Run | The growing network | Other tenants | Refused | Resyncs |
| --- | --- | --- | --- | --- |
| `region-scale-out --scale 0.25`, 24 s: 250 ports a second | 120 / 405 | 5 / 57 | 0 | 15, for its host faults |
| Its ports at 5,000 a second for 6 s, without host faults, and with the gate removed | 20,263 / 21,226 | 15,296 / 19,870 | 0 | 2,730 |
| The same with the gate | 15,069 / 24,577 | 252 / 1,852 | 0 | 0 |

The last two offer about four times what that machine could send, so both violate the 2 s bound for the growing network. With the gate, the other tenants' slowest change took 2.4 s.

| Other run with these prices | Result |
| --- | --- |
| `noisy-tenants`, 25 s, 1,980 of 2,000 hosts emulated | Passed: no refusal, slowest change 185 ms, replicas grew by 203 MiB |
| `region --scale 0.25 --tenant-tokens`, 20 s | No refusal; p99 18 ms |
| `region-overload --scale 0.25` with 60,000 changes/s offered, 40 s | No election, no violation; slowest recorded change 1.5 s |

## What stands in the way

- **The scale-out at 30,000 hosts saturates one machine.** On 32 quiet cores the emulated hosts took 12.7 of them at 830 MiB/s. The growing network's p50 was 22 s, the other tenants' 3.4 s, and there was an election.
  The gate admitted what the links took, while commits starved. Congestion now also follows late narrow deltas and a stale replica; that was not measured at this size.
- **A batch of 256 is admitted whole** whenever the congestion has just ended. In the largest network that is about 0.5 GB, on top of the backlog's limit.
- **The marks follow the replica that receives the batch.** One that serves no switch never sees congestion, so relays must report theirs.

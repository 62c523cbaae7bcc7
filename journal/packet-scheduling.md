# Sharing a worker between tenants

## Problem

One tenant's flood gave another round trips of 17 ms to 2.4 s. A batch was bounded by bytes although a miss could cost
3 ms, the shedder kept the shared socket half full, its 251 buckets were shared, and one TSO frame could become 8,125 packets.

## Design

| Question | Chosen | Rejected without building, and why |
| --- | --- | --- |
| What is shared | Measured time, read every 8 frames | A cost table per operation would miss the next expensive input. The price: a descheduled thread charges whoever it serves, so a charge is capped at 1 ms. |
| Order | Start-time fair queueing, two levels | With deficit round robin, a quiet tenant waits for one quantum of every busy one. |
| Tunnel backlog | Read the socket, and queue per port | Steering a heavy port to another socket with a BPF program needs no copy. But GRO joins datagrams of different ports, and the program sees only the first. |
| Tiny `gso_size` | Split into TSO frames of 128 segments | Dropping it: Linux itself can send segments of 8 bytes. |
| Padded frames | A `tc` length filter, and 1,024 frames instead of 4,096: 64 MiB | `TUNATTACHFILTER` stores a user-space pointer in a device that outlives the process. A limit in bytes needs an eBPF map and another capability. |
| Limits | Shaping in the scheduler's queues | A policer's burst must fit 64 KiB and cover a retransmission timeout, so short transfers would exceed a low limit. |
| Receive limits | Queue the frame before the policy stage, and count it at delivery | Queueing after it would deliver frames after a revocation. Counting before it would let denied traffic use the rate. |

TCP reached 97.0% of each limit at the first attempt: 95.4% is payload, and the burst adds 1.7% in 3 s.

## Measurements

On 32-vCPU AMD EPYC VMs, alternating with 766c48d. Single TCP trials of one program range from 4.8 to 12 Gbit/s, so
only the row with 18 runs resolves 5%. Most commits changed several things; the profile shares below separate them.

| Commit | Change | Runs | Packet rate | TCP | Victim's p99, ms |
| --- | --- | --- | --- | --- | --- |
| 2a12ae8 | Scheduler with a quantum of 500 µs, new tracking | 4 | -11% | -8% | 2.9 to 5.1 |
| ac8b8d9 | 250 µs, two-line cache entries, a small standing queue, the host filter | 4 | -18% | -19% | 2.0 to 4.3 |
| 5111406 | Flow cache prefetch, writes in groups of 16 | 18 | -10% | -5% | |
| | with 1.25 ms of processing in the socket's buffer | 6 | -14% | -10% | |
| | without the nftables hook on TAP devices (unsafe) | 6 | -5% | -10% | |
| | with a TAP queue of 4,096 | 18 | -10% | -3% | |
| 624e67d | Short backlogs stay in the socket, records found by hint | 6 | -6% | -6% | 1.5 to 2.8 |

The target of 5% is missed. [packet-path-cost.md](packet-path-cost.md) has the causes and the later attempts.

Shares of the receiving worker's profile, on a busy 8-vCPU VM:

| Change | Before | After |
| --- | --- | --- |
| Two-line entries with a packed key, alone (quiet VM) | 5% for the lookup | No gain that the profile could show |
| With prefetch of 8 entries | 9.8% | 3.8% |
| Prefetch of the connection record by a hint | 5.7% | 4.9%. The guess was wrong: the bucket was the miss, so the hint now also replaces the bucket. |
| Copying a TCP stream to its queue | 5% | Avoided while the socket holds under 1 ms of work |

Groups of 16 frames failed the test that bounds a victim's delay in counted work, so they have 8.
On the busy VM, the shorter TAP queue caused up to 2,800 retransmissions a second for a guest without offloads. On the quiet
one it made no difference to throughput (3.5 against 3.4 Gbit/s).

## Errors in the benchmark

- `ethtool --offload tx off` succeeds on a macvlan device and changes nothing. 10 Gbit/s "without offloads" exposed it.
- A packet socket refuses or segments padded frames, so the first flood of them tested nothing. Floods now use macvtap devices.
- One run reported 2,338 lost connections after the fragment flood, from a single pass of replies. That cannot tell a missing entry
  from a stall, so a pass with loss is now logged and repeated.
- The first comparison with Open vSwitch disabled its wildcard cache and did not wait for its revalidator. With both corrected, it
  delivers no packet after a revocation, and uses 58 MiB instead of 799.

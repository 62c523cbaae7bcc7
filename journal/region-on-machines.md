# The region on many machines

## Questions

One machine cannot answer these, because its hosts share the replicas' CPUs and have no network between them.

1. With a round trip of milliseconds, a commit of 0.3.0 took four times the roofline's. Where does that time go now? The smallest
   layout that shows it is `region` at scale 0.25: a client, three voters, and twelve machines with 625 real switches each.
2. Do relays lower the latency once the voters' machines are the limit, and from how many hosts on? This needs both layouts at
   2,000, 10,000 and 30,000 hosts, with a machine for each relay.

## Method

VMs with 8 vCPUs, joined by a user-space tunnel that uses their own cores, with an idle round trip of 1.4 to 2.4 ms. The VMs' processors
and their steal differ between clusters, so only runs of one table can be compared. Times are p50 / p99 in ms, of one run each.

## A commit took four times the roofline's because of its round trips

Commit 7473eda, 1,250 changes/s, spans up to 10 hosts.

| | Request sent | Version returned | The last switch | Roofline: committed; acknowledged |
| --- | --- | --- | --- | --- |
| 7,500 real switches on 12 machines, at most 21% steal | 6.1 / 18 | 15 / 37 | 19 / 41 | 3.9 / 22; 7.9 / 41 |
| 60 switches on one machine | | 16 / 30 | 18 / 31 | 3.9 / 10; 6.9 / 14 |

The guess was that commits queue behind deltas in each voter's tunnel. It was wrong at this size: with almost no deltas a commit is as slow.
A request went through a follower, which is three round trips, and waited most of another request's time for the previous batch.
With several batches in flight and queues that move to the leader (5599dc4), the second row's version took 7.3 to 9.3 ms in three runs on
another cluster, where the roofline committed in 3.9.

A second wrong guess was the pacing of BBR, these kernels' default. One run with CUBIC returned the version in 10.8 ms instead of 15.9.
Three alternating pairs then gave medians of 7.3, 7.5 and 9.3 ms for BBR, and 7.0, 6.5 and 11.3 for Reno. The sockets keep the system's default.

## First runs with relays

Commit 5599dc4. The worst VM of each run had 53 to 66% steal, so the tails describe that VM. The hosts that are not real were emulated.

| Hosts (real) | Relays | Version returned | The last switch, spans up to 10 | Widest class | Packets/s sent by the leader; by a distributor |
| --- | --- | --- | --- | --- | --- |
| 10,020 (400) | 0 | 23 / 224 | 43 / 397 | 326 / 671 | 41,000; 41,000 |
| 10,020 (400) | 3 | 9.6 / 78 | 26 / 283 | 305 / 637 | 18,000; 41,000 |
| 30,000 (1,200) | 9 | 25 / 195 | 56 / 762 | 697 / 1,767 | 28,000; 33,000 to 40,000 |

The second run failed, because the socket buffers of the VM with 66% steal lost 3% of the allowed packets. The others had no violation and no election.
In the third, one relay's VM starved, and 7,922 streams moved.

- **Every distributor sent about 40,000 packets a second,** with idle CPU time left. That looked like a limit of the tunnel, but a voter later sent 91,000. With that load on the voters, commits are slower.
- **The roofline collapsed there,** to seconds, and did not say that it was saturated: it has no flow control, and its event loops were 6% busy. It now has `-window`, and reports a change above 2 s as saturation.
- **30,000 real switches did not fit on 24 machines of 32 GiB.** Each lab process held 6.2 GiB, and the kernel killed it while 1,250 switches loaded their tables into memory and into stores on tmpfs.

## Both layouts at 30,000 hosts

The questions: with the leader's messages to relays limited, is a commit at 30,000 hosts as fast as without load? How do three voters alone compare?
Do a cold start and a zone's loss keep the recovery bounds with relays, which one machine has too little CPU time to show?

Commit d2f2215a, seed 63, 30 s, 5,000 changes/s. A client, three voters, nine relays, and twelve machines with 1,200 real and 28,800 emulated hosts.
**The worst VM had 42% steal with relays and 34% without,** and the clock error with relays was up to 24 ms.

| Span, hosts | Sent | Version returned | Half of the switches | 90% | **The last** | Roofline with relays | The last, without relays |
| --- | --- | --- | --- | --- | --- | --- | --- |
| up to 10 | 1.6 / 17 | 12 / 51 | 19 / 68 | 35 / 450 | **36 / 453** | 32 / 106 | 180 / 4,039 |
| 11 to 30 | 1.6 / 18 | 12 / 52 | 19 / 56 | 38 / 447 | **48 / 477** | 40 / 116 | 275 / 4,612 |
| 31 to 100 | 1.6 / 19 | 12 / 53 | 20 / 55 | 45 / 476 | **67 / 525** | 46 / 122 | 444 / 7,033 |
| 301 to 1,000 | 1.6 / 17 | 12 / 53 | 96 / 162 | 263 / 672 | **693 / 1,313** | 82 / 246 | 1,688 / 7,655 |
| 1,001 to 4,000 | 1.6 / 18 | 12 / 54 | 124 / 203 | 294 / 670 | **770 / 1,426** | 295 / 1,896 | 1,779 / 8,077 |
| more | 1.6 / 21 | 12 / 57 | 143 / 227 | 350 / 693 | **887 / 1,557** | 1,511 / 5,874 | 2,093 / 8,517 |

With relays there was no violation, and 144 resyncs. **Without them the run failed:** the voter with 34% steal lost its streams (18,634 resyncs), changes took up to 8.7 s,
and the version returned after 92 / 1,001. There was no election and no failed change. **The roofline was saturated,** at 421,000 deltas a second, so it is no limit: these machines cannot carry the
region's deliveries even without the product's work. It committed in 6.0 / 50.

| Machine, with relays | User, cores | Kernel | Steal | Idle | Packets/s sent | Disk busy |
| --- | --- | --- | --- | --- | --- | --- |
| Leader | 2.0 | 1.8 | 0.5 | 3.4 | 29,000 | 29% |
| Relays | 1.0 to 1.8 | 1.3 to 1.9 | 0.3 to 3.4 | 2.3 to 4.4 | 25,000 to 45,000 | under 10% |
| Hosts | 0.7 to 0.8 | 1.7 to 2.0 | 0.1 to 1.9 | 3.6 to 5.4 | 17,000 to 19,000 | 0% |

- **The machines mostly wait, and the time is in the tail.** Half of the switches have the widest change after 143 ms, and the last after 887. **One relay served the last switch of every one**
  of the slowest 1% whose last host was emulated, 1,340 changes. Its VM had 2.8 of 8 cores stolen. Two others had more steal, so steal alone does not explain it.
- **Placement spreads switches evenly, not by a relay's speed.** Moving streams off a relay that stays slow is the next design to try, and then more relays.

## Both layouts at 2,010 hosts

The same commit and cluster, 400 real hosts on two machines, 15 s, two alternating pairs. All passed. Spans up to 10:

| Relays | Worst steal | Version returned | Half of the switches | The last |
| --- | --- | --- | --- | --- |
| 3 | 47% | 4.9 / 10 | 9.4 / 31 | 16 / 61 |
| 0 | 27% | 5.7 / 15 | 7.2 / 21 | 8.5 / 30 |
| 3 | 69% | 9.5 / 30 | 14 / 543 | 35 / 1,411 |
| 0 | 41% | 8.3 / 30 | 9.2 / 32 | 14 / 37 |

From the version to half of the switches takes 4.5 and 4.9 ms with relays, and 1.5 and 0.9 without. Steal differed too much to compare the tails.

## The cold start fails there

`region-cold-start` at 30,000 hosts with nine relays and at most 36% steal: writes resumed 2.6 s after the quorum, but the slowest catch-up took 30 s, a host completed up to 15 handshakes,
and 9 of 859,517 packets were lost without a counted drop. It recovered by itself. Reading the final tables then took two minutes, for an unknown reason.
The emulators spent 21 cores in the kernel, five times their usual, and 90 of their threads waited. No profile was taken. One guess is the search for source ports, because the hosts of a machine
share one address and bind it before they connect. The lost packets may be drops of the tunnel device, which the lab does not count. The zone's loss was not run.

## 30,000 real switches

The questions: what does the region cost when every host is a process with its own table, indexes and store? Where does a change's time go then, beside the roofline on the same
machines, with and without relays? Do the recovery bounds hold when the network itself partitions a zone, loses packets between zones, or all voters lose power?

At scale 0.25, a machine carried 625 switches. A switch of scale 1 has up to 43 MiB, so 60 machines of 32 GiB get 500 each. Nine relays were saturated by their packet rate, so there are 18.

The first run [collapsed](relay-overload.md), and so did a partition with emulated hosts. The runs below are of commit 2861af12, after those fixes. They are one run each, on 82 VMs of 8 cores,
with stores on tmpfs and an idle round trip of 1.1 to 4.3 ms. **The worst VM of each run had 46 to 61% steal,** and the clock error was up to 107 ms.

### Where the time goes

`region+40s+real=30000+relays=18`, seed 96, 4,974 changes/s. It **passed**, with no election, and the slowest change took 1,558 ms.

| Span, hosts | Sent | Version returned | Half of the switches | 90% | **The last** | Roofline, 256 in flight | The same, 64 | Roofline without relays |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| up to 10 | 2.6 / 31 | 20 / 105 | 27 / 86 | 42 / 187 | **43 / 196** | 54 / 144 | 51 / 190 | 123 / 5,571 |
| 11 to 30 | 2.6 / 31 | 20 / 107 | 27 / 81 | 43 / 134 | **57 / 256** | 69 / 178 | 57 / 202 | 132 / 7,573 |
| 31 to 100 | 2.6 / 34 | 20 / 106 | 28 / 85 | 53 / 137 | **101 / 673** | 87 / 303 | 64 / 207 | 139 / 8,160 |
| 301 to 1,000 | 2.6 / 33 | 20 / 111 | 64 / 129 | 157 / 269 | **349 / 1,184** | 134 / 476 | 101 / 263 | 1,055 / 10,149 |
| 1,001 to 4,000 | 2.6 / 42 | 20 / 121 | 100 / 166 | 198 / 290 | **444 / 1,208** | 232 / 752 | 217 / 641 | 10,029 / 15,035 |
| more | 2.6 / 30 | 21 / 93 | 121 / 169 | 261 / 317 | **548 / 1,338** | 790 / 2,828 | 731 / 3,742 | 12,383 / 15,040 |

**Every roofline was saturated, so none is a limit.** With relays it sent 476,000 and 369,000 deltas a second for 658,000 deliveries, and committed in 9.3 and 30 ms, with event loops that were 6% busy at most.
The product sent 180,000 to 260,000. These machines cannot carry the region's packets within the targets even without the product's work.

| Machines | User, cores | Kernel | Steal | Idle | Packets/s sent | Disk busy |
| --- | --- | --- | --- | --- | --- | --- |
| Leader | 1.9 | 1.9 | 1.4 | 2.7 | 28,000 | 26% |
| Followers | 1.3 | 1.6 to 1.7 | 0.5 | 4.4 | 17,000 to 18,000 | 17 to 19% |
| Relays | 0.9 to 1.5 | 1.4 to 1.7 | 0.1 to 3.3 | 2.5 to 5.3 | 17,000 to 27,000 | up to 6% |
| 500 switches | 0.6 to 1.1 | 1.3 to 1.9 | 0.1 to 4.9 | 1.1 to 5.6 | 3,800 to 5,900 | up to 8% |

- **Up to the 90%, the machines mostly wait,** for the tunnel and for their host's processors. A relay sends about two packets for each delta.
- **The tail is a slow machine.** Above 30 hosts, every one of the slowest 1% spent most of its time between 90% and the last switch. Three of the 60 machines served the last switch of 77% of all
  the slowest changes. They had 3.1 to 4.4 of their 8 cores stolen, for 500 switches. The target assumes a CPU for each switch, and no placement can help a slow host.
- **No relay dominates the tail any more.** Placement by speed was the second design. The run had 5,134 resyncs, most of them presumably its moves. It was not measured by itself.
- A switch has 16 MiB of its own, and uses 0.3% of a core. 60% of its profile is the handling of deltas.

Without relays, the 30,000 switches had not all received their first tables after about 100 s, and the run was ended there. With relays that took 23 to 36 s.

### Real faults

The network and the machines caused these, and [`--external-fault`](../docs/development/many-machines.md#faults-of-whole-machines) told the checker. No run had a failed change or a violation of safety.

| Fault | Slowest change | Slowest catch-up | Verdict |
| --- | --- | --- | --- |
| A zone with the leader, 6 relays and 10,000 hosts is cut off for 21 s | 1,570 ms at the cut, 1,984 at the return | 4.7 s | The recovery bounds hold. It **fails** for one read of `/metrics` of 1,008 ms. |
| 1% loss and 5 ms of jitter between the zones, for about 26 s | 1,663 ms | 0.7 s | The recovery bounds hold. It **fails** for two reads of `/v1/hosts` of 2.0 and 2.3 s, while the lab read the final tables through that voter. |
| All voters lose power | 17.6 s, with the outage | 5.3 s | Writes resume 9.0 s after the restart. It **fails** the 2 s bound for 13 s more: 60,000 changes had queued, and only about 8,300 a second committed while 5,000 more arrived. |

The same on 40 VMs, with 900 real and 29,100 emulated hosts at commit e440938b: the zone's return took up to 2,287 ms, so that 25 changes missed the bound. After the power loss writes resumed in 5.1 s,
up to 23,600 changes committed in a second, and 425 missed the bound. Changes sent in the second of the first commit took up to 2.9 s. Why the backlog drained more slowly on the larger cluster is not known: a power loss takes the voters' measurements with it.

[An independent check](independent-check-relay-overload.md) has since changed the switch's pacing, and made the checker stricter for packet loss. These runs were not repeated.

### What breaks first

At 10,000 changes/s (`+rate=10000`, 25 s) small spans took 113 / 573 and the widest 637 / 1,040. No change took over 1.2 s, and there was no election. The first bound to break is the status read:
`/v1/hosts` on the leader took 1.0 s under load, and 1.5 s while the lab read the final tables. The leader then sent 41 MiB/s, mostly the log to 18 relays, and the client's VM had 52% steal.
More hosts and a larger network were not tried.

### What stands in the way

1. **Packets.** A bare fan-out saturates on these VMs. The targets need a network that carries about 700,000 small packets a second in each direction, or switches that pass wide changes on to each other.
2. **Slow hosts.** A change ends at its slowest switch, and the p99 of a wide change is that of the worst of 60 machines.
3. **The leader's link.** It sends the log and every change of a stream to each relay. Followers could take two thirds of that.

## The recovery profiles with a machine for each replica

The question: one machine misses the bounds of the cold start and of the replica faults, while its replicas and emulators share 32 cores. Do the bounds hold with 18 relays on machines of their own?

Commit 2f30f070, on 40 VMs with 900 real and 29,100 emulated hosts, one run each. **Both fail, but by much less than on one machine.** No change failed, and no check of safety.

| Row | Worst steal | Result |
| --- | --- | --- |
| `region-cold-start+36s` | 32% | Writes resumed 2.7 s after the quorum, and the slowest catch-up took 6.1 s from the host's start. Changes that were sent in the next second took up to 2.7 s. A host completed up to 8 handshakes, and full socket buffers lost 1.1% of the allowed packets. With nine relays at d2f2215a, the catch-up had taken 30 s. |
| `region-replica-faults+110s` | 43% | The slowest change after each of the nine faults took 604 to 1,088 ms, so **the time bounds hold.** It fails for 1,746 violations, of which the five that were read are resyncs of switches of other replicas. Moves away from a slow relay are the likely cause, and the check cannot tell them from a fault's. |

After the cold start there were 56,272 resyncs for 30,000 hosts. Where the others came from was not examined.

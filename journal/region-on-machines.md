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

- **A VM sends about 40,000 packets a second,** whatever its idle CPU time. Voters that also distribute reach that limit at 10,000 hosts, and then commits do queue behind deltas.
- **The roofline collapsed there,** to seconds, and did not say that it was saturated: it has no flow control, and its event loops were 6% busy. It now has `-window`, and reports a change above 2 s as saturation.
- **30,000 real switches did not fit on 24 machines of 32 GiB.** Each lab process held 6.2 GiB, and the kernel killed it while 1,250 switches loaded their tables into memory and into stores on tmpfs.

## Questions for the next cluster

With the leader's messages to relays limited, is a commit at 30,000 hosts as fast as without load? How do three voters alone compare at that size?
And do a cold start and a zone's loss keep the recovery bounds with relays, which one machine has too little CPU time to show? These need a client,
three voters, nine relays and twelve machines of mostly emulated hosts.

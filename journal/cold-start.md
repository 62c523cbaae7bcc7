# A cold start of 30,000 hosts

## Problem

After a restart of all replicas and hosts, `region-cold-start` missed its bounds by 10 s and more. Counting by second showed that the time did not go to
handshakes or resyncs. For seven seconds the emulators used 16 cores and the replicas 14, and they completed only about 1,000 handshakes a second.

A loading replica deferred each switch, which then asked the next one at once. So 30,000 switches wanted 90,000 connections from three replicas that had descriptors
for 51,000. The rest were refused, and returned within 1.8 s. An attempt costs about 1 ms before any handshake: 0.4 ms for the key shares of its ClientHello,
and as much for the two sockets. That is about 22 cores, which the replicas lacked to load their states. The handshakes then competed with the changes that
had queued during the outage.

## Options

| Option | Judgment |
| --- | --- |
| A request before the ClientHello, so that key shares follow the admission | On paper it halves the cost of an attempt, but not their number. It also needs a second form for 0.3.0. |
| No ML-KEM | It would save about a third of a handshake, but weakens a default. |
| Session resumption | Go still exchanges keys, so it saves about a third. Across a restart it needs tickets on each switch's disk. |
| A longer delay after a refusal | A restarted replica awaits commit proofs for only 2 s. |
| **A replica that has a leader, and lags like all others, keeps its switches** | Chosen. It is the rule that streams already had. |
| **Such a replica completes handshakes while it loads** | Chosen. It loads later, but the first commits no longer compete with them. |
| **A switch that has just started waits up to 1 s before it asks the next replica** | Chosen, for the second before the first leader. For the commit proofs, that equals a later start. |

Two more costs appeared once Hellos waited for the load. The check for an outdated table listed the host's segments every second, which compiled them. It now reads only the host.
And all Hellos read their targets at the same instant, so at most 256 now do.

**A mistake:** that read first took the permit to compute, of which a replica has four. A reader mostly waits for the applier, so at scale 1 almost no resync ended in the first 1.5 s of a
failover, while six cores were idle. A run at 13,500 hosts had not shown it.

## Results

One run each. The first two ran on 16 CPUs of a busy machine, without steal, and differ in other work too.

| Hosts | Build | Writes resume after | Slowest change | Most handshakes of a host | Violations |
| --- | --- | --- | --- | --- | --- |
| 15,000 | 36a31d9 | 3.1 s | 11 s | 6 | 907,397 |
| 13,500 | With the three rules | 4.8 s | 5.9 s, with the outage | 2 | 0 |

At 30,000 hosts, a run with the mistaken permit failed at 22% steal. Another, without it, timed out on a VM that waited for its host's CPUs for 38% of the time that it asked for them.
A third, `region-cold-start+24s` at commit 639b710d with about 1% steal, was stopped before its check had ended. 14 s after the restart, 24,000 changes were unfinished, and 4 s later
none were. So it would have missed the 2 s bound too. A replica commits about 22,000 changes a second, so that bound allows an outage of at most 9 s even on an idle machine.
[A later entry](reconnection-storms.md) continues this.

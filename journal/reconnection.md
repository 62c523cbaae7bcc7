# Admitting reconnections

## Problem

In 0.3.0 a replica started every handshake and every resync, and a switch left a replica that lagged for 1.3 s, whatever the others did.
A cold start of 20,000 emulated hosts took 13 to 15 s with 6 to 8 dials for each. With replica faults at that size, switches used up the 20,000
descriptors of each replica, so that peers could not connect and a log could not be opened. A storm, once started, sustained itself.

The limit is about 1.1 ms for one handshake on both sides together. 30,000 hosts on 32 cores need 1 s for one handshake each.

## Where the request goes

A refusal must precede the key exchange, and the commit proof must precede the refusal. A new switch must also work with a replica of 0.3.0.

| Option | Verdict |
| --- | --- |
| A frame before the ClientHello | A replica of 0.3.0 closes the connection, so each dial would need a fallback. It would save the key shares of a refused dial, about 0.1 ms. |
| A second port | Every firewall and proxy would need a change. |
| Admit a switch with a later proof first, and take proofs only in a Hello | No new trust, but a replica without descriptors hears nothing. |
| **An ALPN name in the ClientHello** | Chosen. Go's server ignores it without `NextProtos`, and `GetConfigForClient` sees it before any cryptography. |

A proof without a certificate had two traps. Clusters with one imported CA share the proofs' key, so a host of one could have blocked the elections
of another. From level 4 the key includes the cluster id. And a proof of a later restore stops a replica for good, so that one still needs a Hello.

## Queue or refuse

The first plan refused whatever could not start within 250 ms. But a refused switch dials again, which costs both sides about a third of a handshake,
and 30,000 switches that must reach three replicas every 2 s make 45,000 dials a second. A connection that waits costs only its descriptor,
which the switch is about to need anyway. So the replica queues and defers while it has descriptors, and refuses beyond that.

"Try one other replica" was not enough either. A restarted voter needs the proof of every reachable switch, and the one replica that is tried may be paused
(`DESIGN_ASK_ONE_REPLICA` in `test/models/reconnection.pml`). The switch asks each in turn, and moves to one.

## Cold start, step by step

`region-cold-start --scale 0.5 --change-rate 1000`: 15,000 hosts, of which 40 are real, with the replicas on 16 CPUs of a busy machine. The steady load alone
took 12 of those CPUs, so the catch-up times of these runs are no result. One run each, with at most 0.1% steal. The builds also differ by other work on the controller.

| Build | Until the first write | Handshakes | Resyncs |
| --- | --- | --- | --- |
| Descriptor budget, priorities and deferral | 16.4 s | 91,352 | 35,088 |
| A starting replica defers every handshake; the first admission wins; a redirect reuses the standby | 6.8 s | 39,211 | 19,985 |
| At most 256 handshakes in progress; standbys are spread | 6.4 s | 36,360 | 23,068 |

- The guess was that handshakes during the load of the snapshot are free. They made it take 9.5 s instead of 6, and were wasted: the replica that
  was current first took all switches, and then gave two thirds back.
- With only a limit on processors, the replicas' queues were mostly empty. The switches were the bottleneck, so no priority had any effect.
- A status for each waiting connection and second, with its checks, took a tenth of the replicas' CPU time. Each connection now gets one.

At 100 changes a second, which leaves the CPUs to the storm, the hosts without a table were last. About 1,100 transfers of 2 MB advanced in turns and all ended together,
and their stalls made switches ask other replicas. Large resyncs now start in order. Between these two builds nothing else changed, but the machine's other load did.

| Large resyncs | First to last resync | Hosts over the 5 s bound | Handshakes for each host |
| --- | --- | --- | --- |
| All at once | 6.0 s | 954 | 2.00, at most 4 |
| In order, 256 MiB at a time | 3.7 s | 0 | 2.08, at most 4 |

## A cheaper handshake

Both sides on one CPU of a busy machine, over a pipe, three runs of 1,000.

| Variant | Both sides, ms | Verdict |
| --- | --- | --- |
| X25519 with ML-KEM, as shipped | 1.07 to 1.27 | Kept. In a replica's profile the key exchange is a third, and the client's certificate and signature a fifth. |
| P-256 with ML-KEM | 0.98 to 1.06 | A tenth at most, for a less common code path. |
| P-256 alone | 0.82 to 1.01 | It gives up post-quantum secrecy. |
| Session resumption | 0.80 to 0.84 | A restarted switch has no ticket, so a cold start gains nothing. Ticket keys would have to be shared by the replicas, and a ticket outlives its certificate's check. |

Making fewer handshakes gained more than any of these.

## Rebalancing was the second storm

Three versions were wrong, and a test or a run showed each:

1. Any switch was redirected to a recovered replica, so switches of healthy replicas resynced. The Hello now names the replica that the switch has left.
2. Right after a failure, the mean of the two remaining replicas lacked the switches that had yet to arrive, and one of them moved its own.
   The test of replica faults failed in 3 of 24 runs.
3. On a machine with half the needed CPU time, `region` collapsed without any fault: 81,133 resyncs and 101,975 handshakes in 30 s, and 30,491 redirects by one replica.
   A lagging replica's streams were unresponsive and did not count, so it looked empty. And the replicas lagged in turns, so switches
   chased the one that was current.

`region --scale 0.25 --change-rate 2500` on four CPUs reproduces that, with 7,490 emulated hosts. The two builds ran side by side, and also differ by other work.

| Build | p50 / p99, ms | Resyncs | Handshakes |
| --- | --- | --- | --- |
| Before | 28,221 / 40,440 | 7,892 | 8,963 |
| Replicas report their lag | 1,300 / 3,823 | 2,013 | 2,164 |

Replicas now report their lag to each other. A backoff on the switch was the alternative. It would have needed 10 s or more to matter at 30,000 hosts,
and a switch on the only lagging replica would have waited that long. The replica knows which case it is in.

The delays that grow with the number of streams are a trade-off. With 5,000 streams for each replica, a stall of unknown cause moved 2,300 switches, and moved them back.
Up to 1,500 streams nothing changes. With 10,000, a paused replica's switches leave after 0.85 s instead of 0.25 s.

## Results of a14273d

One machine with 32 cores that ran nothing else. First `silent-failure --duration 28s --packet-rate 20000`: 2,000 real switches, and four replica faults.
The builds alternated, with seeds 1 to 3, and no run had a violation.

| Build | p99, ms | Slowest change, ms | Steal |
| --- | --- | --- | --- |
| 0.3.0 | 266, 291, 252 | 377, 420, 1,283 | 2.5, 6.0, 0.0% |
| a14273d | 238, 251, 242 | 336, 354, 334 | 0.6, 0.3, 0.1% |

Then `--scale 0.5` at the full change rate: 15,000 hosts, of which 100 are real. One run each. **Both fail their criteria.**

| Profile | Met | Missed | Steal |
| --- | --- | --- | --- |
| `region-cold-start --duration 25s` | 2.05 handshakes for each host, and at most 3. Writes resume after 3.4 s. | 159 hosts took over 5 s to catch up, and 10,944 checks of the time bounds failed. Nearly all resyncs ended within 6 s. | 25.9% |
| `region-replica-faults --duration 85s` | The slowest change took 1.33 s, with p99 651 ms. The three leader faults caused the only elections. | 895 hosts had too many resyncs. | 3.9% |

## What stands in the way

- **A cold start is bound by CPU time.** Each host costs two handshakes of 1.1 ms, and a tenth of the hosts download 2 MB. The changes that
  accumulated during the outage compete with that. It passed the catch-up bound at 100 changes a second on 16 CPUs, and was not measured at full rate without steal.
  At 30,000 hosts, an earlier build (b56a64c) needed 16 s until its first write and had a median catch-up of 20 s.
- **Rebalancing takes 6 to 9 s,** after the recovered replica has been current for 3 s. A fault in that time moves some switches a third time, and the rest of
  the rebalancing counts against it. In the run above the faults were 13.6 s apart instead of 20 s, and the reported hosts belong to the one that began
  while redirects were under way. The full duration was not run. Faster redirects had delayed changes by up to 4 s.
- **A replica that lags alone for 1.3 s still loses its switches.** At 30,000 hosts on a saturated machine, b56a64c had 13,322 resyncs in 40 s without a fault.
  The cause was not isolated. On four CPUs, the moves followed late messages of single replicas.
- A third of 30,000 switches get no standby with 20,000 descriptors. They leave a paused replica after 1.3 s, and need a handshake.
- A switch generates its key shares before it knows that it is admitted, which was a fifth of the emulators' CPU time in one collapse.
  Once no replica of 0.3.0 is supported, the request can be a frame of its own.

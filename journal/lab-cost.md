# The lab's own cost

## Problem

`reference` needs 100,000 packets/s on the 8 cores that also run 2,000 switches and 3 replicas. The first
complete runs sent less than half of that in time. A packet wakes two idle processes, and on this VM the
wake-ups cost far more than the forwarding: the switches used about 100 µs of CPU per packet, 79% of it in
the kernel.

All runs here are `reference` at scale 1.0 on 8 vCPUs, for 20 s unless marked. Other jobs shared the
machine, and its speed drifted: with one set of options the same generator reached 99,900 packets/s at
one time and 61,900 twenty minutes later. Only the alternated runs at the end isolate a gain.

## What was tried, in order

| Step | Burst interval | Switch priority | Packets/s in time | Enforcement p50 / p99 (ms) |
| --- | --- | --- | --- | --- |
| 7 workers, each running the whole generator (3.6 cores available) | 20 ms | nice 10 | 37,900 | 469 / 27,514 |
| One generator that feeds 5 senders | 20 ms | nice 10 | 46,900 | 75 / 490 |
| Longer bursts (60 s) | 100 ms | nice 10 | 44,200 | 53 / 301 |
| Overdue ticks share a batch | 50 ms | nice 19 | 63,000 | 180 / 616 |
| Lowest priority | 100 ms | `SCHED_IDLE` | 91,800 | 11,880 violations |
| The same | 500 ms | `SCHED_IDLE` | 99,400 | 574 violations |
| Bursts of up to 64, sorted by flow | 250 ms | nice 3 | 97,100 | 20 / 56 |
| `71b97e2` (60 s) | 250 ms | nice 5 | 99,900 | 7.9 / 27 |

Three consecutive runs of `93b2df6`, at a slower time, changed one option each:

| Options | Packets/s in time | p50 / p99 (ms) | Switch cores |
| --- | --- | --- | --- |
| Defaults, under `perf record` | 75,800 | 24 / 88 | 3.8 |
| `--burst-interval 0` | 45,300 | 29 / 93 | 4.8 |
| `--switch-nice 0` | 72,400 | 21 / 66 | 3.8 |

So bursts matter, and these runs show no gain from the lower priority. Its default stays because the
baseline was measured with it.

## Wrong guesses

- A redundant generator per worker seemed free. It took 40% of the lab's CPU time, because every draw
  touches a random one of 200,000 flows.
- Longer bursts alone changed nothing at first. The limit was the generator's thread, which paid for a
  hand-off on every 1 ms tick even when it was seconds behind.
- The lowest priority seemed safest. It gave the cores to unrelated jobs, and starved switches then broke
  the 2 s bound.

## Trade-off

Bursts send the same packets to the same switches, but arrivals at a host are no longer evenly spaced,
and a switch handles a burst more cheaply. That makes the packet load lighter than `--burst-interval 0`,
so every report records the value. Probes, which time enforcement, are never delayed.

## Noise

- Applied reports and deliveries get kernel timestamps, and the lab polls for them. A slow lab changes no
  arrival time, and no switch pays for waking it.
- Changes are released by a timerfd. Scheduled time to request is 0.19 ms at the median.
- The lab collected garbage twice in 20 s, for 175 ms each: 1.8% of the run, enough to set a p99. It now
  lets the heap grow sixfold during the replay. The same commit (`472305a`) moved receiving from the
  generator to the workers; the two were not measured apart. Alternated runs at 43,000 packets/s:

| Lab | p99 (ms) | Lab cores |
| --- | --- | --- |
| Before | 43.7, 42.1 | 0.84, 0.91 |
| After | 35.9, 34.1 | 0.81, 0.81 |

On a saturated machine the new lab sends more (77,000 and 78,200 against 61,900 packets/s), and the latency
is therefore worse (p99 334 and 437 against 90 ms). A latency means little unless the achieved packet rate
equals the offered one.

`--replica-cpus` keeps the switches off the replicas' CPUs. It is off by default, because 8 cores have
none to reserve.

## Where the machine's time goes

`perf record -a` on `93b2df6`, as shares of all 8 cores:

| Part | Share |
| --- | --- |
| Switches: packets, half of it in `sendmmsg` | 25% |
| Switches: Go scheduler and `epoll_pwait` around each wake-up | 14% |
| Switches: deltas and heartbeats | 10% |
| Replicas | 22% |
| Lab | 11% |
| Other jobs, kernel threads and the rest | 18% |

## The sender

A change's latency starts at its scheduled time, so the lab's own delay counts. Each change woke an idle processor, started a
goroutine, grew its stack and was encoded twice, and each batch was decoded before it was sent. Now the timer wakes 250 µs early
and spins, its goroutine submits the change, the recorder's key is encoded before the replay, and a batch is decoded during its round
trip. These were not measured apart. One run each of `reference` for 8 s on 32 cores, with the same daemons; p50 / p99 in ms:

| Lab | Schedule to submit | Schedule to request | Enforcement | CPU steal |
| --- | --- | --- | --- | --- |
| Before | 0.19 / 0.47 | 0.30 / 0.86 | 3.0 / 4.8 | 0.1% |
| After | 0.01 / 0.31 | 0.19 / 0.82 | 3.0 / 5.2 | 0.6% |

The guess was that the lab caused a p99 of 1.4 ms until the request. Much of that stage is in the client's queue, and the
enforcement latency shows no gain. The effect on 766c48d was not measured. At 20,000 changes/s the lab uses 2.4 cores; it used 3.3 in
an earlier run with older daemons.

At that rate, schedule to submit still had a p99 of 137 ms. One of its waits was the lab's own: a port's deletion, and with it the
tenant's later changes, waited until the lab had read the port's id. That wait now remains only for allocated addresses and reused
names, and the checker infers the other ids from deliveries. Its gain is unmeasured.

## Loads beyond the lab's memory

Ten minutes of overload are 24 million changes. Generating, planning and checking take about 50 µs for each, and each holds
kilobytes. So `overload`, `soak` and `long-log-restart` draw most changes during the run and record only their number, while
`reference`'s changes and packets are checked beside them. Their state is stationary, so growth of memory is a leak.

## Fixed time of a run

Reading the final tables of `wide-network`, 11.7 million entries, took most of a run of 81 s. The benchmark rows read 100 of them and
those of all faulty hosts, and JSON is decoded on all processors. A run at 2,000 switches then takes 15 s beyond its duration, and
`wide-network` 26 s. The rows keep the history on tmpfs, so that its writeback cannot delay the Raft logs; that effect was not measured.

## Jitter without netem

The kernel had no netem, and a TCP relay loses no segments. `--jitter` routes the replicas' segments through a TUN device in a
namespace of its own, at a cost of 2.7 cores with 2,000 switches.

# Making the packet path fast

All figures are from `make benchmark-datapath` on 32-vCPU AMD EPYC virtual machines on shared hosts.
One-second trials vary by about 15%, so a gain below 10% is an indication, not a result.

## Design before measuring

- **Run to completion, one epoll instance per worker.** One batch per ready descriptor per round gives
  fairness between ports with no queues.
- **Two ways to wait.** With `GOMAXPROCS=1` (the lab), the worker's epoll descriptor sits inside Go's
  network poller and all calls are raw, so one packet wakes one thread. The extra `epoll_wait` costs about
  2% of a lab switch's CPU. With a spare processor the worker blocks its own thread, because an idle thread in
  Go's poller would be woken by every packet while the worker is busy.
- **Publication by one RWMutex per table.** The publisher locks the old table's mutex and never unlocks
  it. Workers move on to the new table and never wait.
- **Eight send-only sockets** give varying source ports without raw sockets. Each additional one would
  shrink the GSO groups of small packets.

## Where the time goes

At about 300 kpps both workers are saturated, at 3.3 µs per packet. On the receiver, 74% is kernel time,
mostly the TAP write, which runs the namespace guest's receive stack. That bounds one worker near 400 kpps
on this machine. Half of the remaining 26% is the flow cache and connection lookups. One TCP stream
saturates neither worker, and matches the kernel bridge with VXLAN.

## Changes, each by itself

| Change | Before | After | Decision |
| --- | --- | --- | --- |
| Dense FIFO flow cache (8a2a17d) instead of 8-way set-associative (68ed7f7); 3 alternating runs | RSS 58.0 to 58.3 MiB; 163,000 to 182,000 new flows/s; 319 to 338 kpps | 38.6 to 40.1 MiB; 193,000 to 215,000; 307 to 331 kpps | Kept. These rates have the first benchmark error below. |
| Busy polling for 200 µs (f668cad); 3 alternating runs | TCP 8.4, 8.4, 8.5 Gbit/s | 9.7, 7.3, 9.9 | Kept. An earlier single comparison gave 8.9 and 9.1. |
| `write` instead of `writev` for small frames (8db71ac); 1 run | 267 kpps | 289 kpps | Kept. |
| One decision per run of coalesced segments (b247c7c); 1 run | TCP 8.5 Gbit/s | 9.7 | Kept. |
| `runtime.LockOSThread` in workers; 1 run | TCP 9.7; 101% during changes | 9.7; 95% | Dropped. The guess was that Go's preemption moved workers between cores. They moved just as much afterwards. |
| Transparent huge pages for the tables, with the locked thread; 1 run | 281 kpps | 277 kpps | Dropped. It would also cost idle switches memory. |
| Two workers on two CPUs; 1 run | 311 kpps; TCP 98% during changes | 449 kpps; 80% | An option. The benchmark uses one, as OVS does. |

io_uring was not built. System call entry is about 7% of the receiver's profile, and that is all it would save.

## Throughput during another tenant's changes

This target is not shown to be met. With busy polling and one worker, the medians of the TCP ratio in seven
runs were 84, 93, 98, 99, 99, 101 and 104%. The packet rate gave 92, 100 and 100%. Without busy polling, TCP gave
95% on that machine and 79 to 88% in six runs on another. No cache entry is invalidated. Applying the changes
takes roughly a tenth of a CPU per switch. Stores on tmpfs did not help (91% against 95%).
Deciding a 5% question needs a machine with less noise.

## Errors in the benchmark

- The first version counted packets for 200 ms after each trial. The receiving socket holds tens of
  thousands of small packets, so this raised our rates and hid loss. One trial that received more than it sent
  exposed it. Rates now come from the steady state, and a packet that is 20 ms late is lost (fb24ccf).
- OVS cached only 16,536 entries in a first run on an overloaded machine. The benchmark now raises its dynamic flow limit.

## Load shedding

All remote ports share the tunnel socket, so a flood would cost every port the same share of its packets.
The first shedder dropped the heaviest port's packets whenever the socket was three quarters full.
The independent check found that a descheduled switch then discarded 16,114 allowed packets that it could have
forwarded. Shedding now needs kernel drops during a sustained backlog (b1b84ec). During a flood of about
415,000 new flows/s, of which 60% are lost, another port lost 0.4% of its pings. They took 122 ms, because they
wait in the same half-full socket. A lower target for that queue is untried.

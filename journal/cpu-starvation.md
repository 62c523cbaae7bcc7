# Promise 5 when the switches lack CPU

## Problem

One earlier run with saturated CPUs had a catch-up of 9.5 s and lost allowed packets. **The slow catch-up reproduces and is not fixed.**

## Runs

`wide-network` for 10 s with its host restarts, `packets_per_second` 200,000 in `traffic.json`, 2,000 switches, 32 cores:
`taskset -c 0-19 fabric-lab run --replica-cpus 9 --store-directory /dev/shm ...` leaves the switches 8 CPUs.
All five runs failed the propagation bound and the 1% bound on socket overflows. Four failed the catch-up bound.

| Variant | Slowest change | Slowest catch-up | Allowed packets lost |
| --- | --- | --- | --- |
| 8 CPUs | 9.9 s | 8.8 s | 3.2% |
| One processor per switch, beside the next run | 7.3 s | 9.0 s | 5.0% |
| One change a second, heartbeats every 500 ms | 2.5 s | 3.4 s | 13.0% |
| With d93191a's cheaper wake-ups, and heartbeats that back off | 10.0 s | 9.2 s | 3.7% |
| The same on 11 CPUs, with [throttled deltas](delta-pacing.md) | 10.6 s | 9.1 s | 13.0% |

## What is known

- The packets alone saturate 8 CPUs, as the third row shows. No pacing of deltas can pass this workload.
- In the first run the slowest host logged its start only after the traffic had ended, and synchronized 67 ms later. The time went into starting
  the process, not into the protocol. A switch's fair share is 4 ms of CPU a second.
- Every lost packet is explained by a counted socket overflow or an injected fault. The earlier losses without a counted drop did not recur.
- No check of commits, versions, isolation or enforcement status failed, and the final tables were right.
- There was no reconnect storm: 2,033 to 2,464 resyncs for 2,000 switches.

## What is not known

Some running switches applied nothing until the traffic ended. One garbage collection or index build would take seconds at their share, but
a starvation of the agent by the packet worker is not ruled out. The next step is a trace of such a switch. Neither the previous release nor
8 CPUs at the usual 100,000 packets/s were run.

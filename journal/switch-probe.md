# The probe between switches

## Problem

Three features need to know, without a controller, whether a peer switch answers: the selection of gateways, the report of blocked tunnels, and the ownership of virtual IPs.
A dead gateway should be noticed within about 1 s, and a gateway should spend at most 5% of a core on the probes of 30,000 hosts.
[Packet internals](../docs/development/packet-internals.md#probes) has the resulting protocol.

## Decisions

| Part | Chosen | Rejected |
| --- | --- | --- |
| Schedule | A check when traffic goes to a peer and none has come back. | Periodic sessions as in BFD. At three packets a second, a gateway would get 90,000 a second from idle hosts. |
| Received traffic | It postpones a check by at most 15 intervals. | It replaces the check. A tunnel that is blocked in one direction would never be reported. |
| Forgery | Only a reply with the check's random id changes state. A notification only starts a check. | Pushed state, which would need authentication and an order. |
| Format | An extension of the path MTU probe, which a switch of 0.3.0 answers. Such a peer counts as reachable. | A new packet type, for which an old peer's silence would look like a blocked tunnel. |
| Socket | The tunnel's. A reply proves that the tunnel port is open and that a worker runs. | A socket and goroutine of its own, which would answer for a stuck data path. |
| Overload | The responder estimates its requesters by Little's law and returns the least interval. It keeps no state for them. | Dropping requests, which makes a busy gateway look dead. Gateways that announce each other's failure, which needs a list of users. |

## Measurements

All are from one shared machine with a load average of 40 to 100, over loopback. A send there includes the delivery to the receiving socket.

| What | Method | Result |
| --- | --- | --- |
| Answering one request on a busy worker | `BenchmarkProbe` with a CPU profile | 8 µs of CPU time, 80% of it in `sendto`; 9 to 13 µs elapsed |
| Requests of 30,000 hosts that receive nothing | `TestGatewayLimitsTheRequestsOfARegion`, in virtual time | About 5,500 a second, from 20 s after all start at once. The first 2 s have 30,000 each. |
| Noticing a dead gateway | Virtual time, below that rate | At most 1.01 s |
| A switch that gets nothing but requests | `getrusage`, `GOMAXPROCS=1` | 11% of a core at 1,000 a second, 26% at 3,000, 62% at 11,000 |

The first limit was 11,000 requests a second, from an estimate of 4 µs for each. The measurement halved it. At the lower limit, an average over 2 s
made the rate oscillate between 0 and 18,000, so the average now spans two intervals.

## What remains

- Both goals hold together for about 3,400 requesters of one gateway. Above that the interval grows: by calculation, a failure is noticed within 1.9 s with 7,500, and 6.6 s with 30,000.
  With symmetric ECMP, at most a quarter of the hosts send to a gateway without receiving from it.
- The budget holds only for a worker that is awake anyway. On an otherwise idle gateway each request pays for a wake-up, and a dedicated worker polls continuously from 3,000 requests a second.
- Each reply is one system call, and batching would save at most a sixth of the 8 µs. In three runs that sent 60 bytes to each of 64 loopback sockets, a datagram took 6.0 to 7.2 µs of CPU time with
  `sendto`, 4.9 to 5.9 µs in a `sendmmsg` of 8, and 4.8 to 5.7 µs in one of 64. The rest is the kernel's work for each packet, which GSO cannot share between destinations.
  At 6,000 requests a second, a batch of 8 would also need a timer of 1.3 ms, and one source port. That would serve about 4,000 requesters instead of 3,400, and was not built.

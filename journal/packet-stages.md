# Stages of a packet's decision

## Problem

The packet path decided "port to port, IPv4". A review found that routes, NAT, gateways and load balancers all need the same missing parts:
a next hop that is not a port, a sender that is not found by its address, a rewrite of headers, and wide addresses.
The aim was to add those seams with unchanged behavior, no unused code, and no loss of speed.

## Decisions

| Part | Chosen | Rejected |
| --- | --- | --- |
| Stages | Plain functions in `Decide`: source check, next hop, translation, policy. For a tunnel packet the next hop comes first, because the header names it and its network contains the source. | A list of stages behind an interface. The decision would escape to the heap. |
| Next hop | An enumeration: none, an endpoint, a service. The responder sees only frames for the gateway or the broadcast address. | Offering every frame without a path to the responder, as before. Each new service would have added work to every drop. |
| Sender of a tunnel packet | Found by its id. Its entry then says whether it may use the source address. | By the source address, as before. A gateway or a router sends from addresses that no index has. |
| Endpoint | Any kind in `endpointKinds`. The indexes, the audit and the scan iterate over that list. | An interface. `Endpoint` is decoded without allocation. |
| Translation | One value, decided before the policy and applied after it, so that rules, connection entries and queued frames see the guest's addresses. It holds the destination MAC. | A list of actions of 16 bytes each, as before. Two more would not fit the cache entry. An IP rewrite that nothing uses yet. |
| Address | `packet.Address`, two integers, in `Tuple` and in the connection key, whose stored layout is unchanged. | `[16]byte`, which needs byte swaps for hashing, and `netip.Addr`, which has a pointer. |
| Cache key | Five words with the low 32 bits of each address, and a flag. Only a flagged key reads its full addresses, from an array that IPv4 never touches. | Two caches, which would split the capacity. A key of eight words, which needs a third cache line. |

A cache entry is padded to 128 bytes, and a larger one does not compile. `Result` lost an unused tenant id and the action list, which leaves 24 bytes for translations.

## Where the next features go

| Feature | Place |
| --- | --- |
| Route | `resolveNextHop`, after the endpoint lookup fails. `findSender` and `checkLocalSource` must then accept the prefix for the next hop, and `resolveTunnelNextHop` as a destination. |
| Gateway | A kind in `endpointKinds`, whose entry starts with the fields of `readEndpoint`. `ListChangedLocalPorts` and `GetLocalPort` must then skip it. Raise `maxDependencyCount` if a decision reads a third segment. |
| Public IP | Fields of `Translation`, and `frame.applyTranslation`. Inbound, translate the tuple before `applyPolicy`. |
| Shared NAT, load balancer | They need connection state before the decision. `worker.lookUpFlow` takes the tuple as an argument, so a translated one can replace the frame's. The connection record has 36 spare bytes. |
| Virtual IP, several gateways | Liveness selects among `Result`'s outputs, and must not be a part of the cached decision. |
| DNS, metadata | `isToService`, and a queue in `handleUnforwardedFrame`. |
| IPv6 | The parser, which must refuse IPv4-mapped addresses; `selectSegment`, which refuses IPv6 until the classifiers and the address index have it. |
| Encryption | Another `encapsulation`. Its `getOverhead` sets the guests' MTU. |

## Results

Release 0.3.0 against d03f810, which also has [the limit on the uplink's backlog](uplink-backlog.md), in ten alternating rounds on 32 vCPUs (AMD EPYC).
A round ran `benchmarks/datapath --systems fabric --groups throughput` three times at once, on separate CPUs, and took the best of three for each Go benchmark.
The columns are medians of the first four rounds, which had at most 0.2% CPU steal. The other rounds had up to 9%, and more of it for 0.3.0.

| Measure | 0.3.0 | Now | Change | In all ten rounds |
| --- | --- | --- | --- | --- |
| One TCP stream with guest offloads, Gbit/s | 6.67 (5.81 to 7.99) | 6.53 (5.87 to 7.62) | -2.1% | +4.8% |
| The same without, Gbit/s | 3.94 (3.42 to 4.35) | 3.81 (3.36 to 4.37) | -3.2% | -0.8% |
| 64-byte packets over 10,000 flows, kpps | 314 (288 to 340) | 326 (305 to 332) | +3.8% | +9.4% |
| `Pipeline`, 8 flows, ns | 174 | 177 | +1.5% | |
| `Pipeline`, 10,000 flows, ns | 195 | 192 | -1.2% | |
| `Lookup`, one flow, ns | 21 | 14 | -34.5% | |
| `Lookup`, 100,000 flows, ns | 120 | 117 | -1.9% | |
| `Lookup`, a miss, ns | 947 | 957 | +1.1% | |
| `Decide`, 20 rules, ns | 566 | 558 | -1.3% | |
| `Decide`, 500 rules, ns | 748 | 761 | +1.7% | |
| `Decide`, 5,000 rules, ns | 1862 | 1880 | +0.9% | |

The TCP figures vary by over 10% between runs, so they neither show nor exclude a loss of 3%. The hit of one flow is faster, probably because the key is now packed in place.
A first version recorded the local segment as a dependency in two stages, and its `Decide` with 20 rules was about 6% slower.

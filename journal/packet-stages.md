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

# Routes, virtual IPs and rules for any protocol

[The manual](../docs/routes.md) has the behavior, and [the probe's entry](switch-probe.md) the transport of claims.

## Decisions

| Part | Chosen | Rejected |
| --- | --- | --- |
| ICMP type and code | They take the destination port's field in the rule and the cache key, so a type is a port range. | Fields of their own, which add a dimension to the classifier and a word to the key. |
| Loops | A next hop's packets take no route to itself. The controller rejects, and names, a route whose destination contains its next hop's address. | Recursive resolution of next hops, which needs a search for cycles in each transaction. |
| A deleted next hop | Its route drops the packets. | Falling back to a shorter prefix, which would bypass a firewall VM. |
| A port with a public IP | It prefers that to a route for `0.0.0.0/0`, and to no other. | Always the route. Replies to connections from outside would leave through the NAT VM. |
| The owner | Two cached lookups: the virtual IP, and then the decision for its owner. | The owner within the cached decision. Each failover would invalidate the cache, and liveness could widen what the table permits. |
| First use of a virtual IP | The worker holds the frames for one round trip. | Dropping them, which costs a TCP client 1 s. Watching every virtual IP from every host. |
| No claim | The last owner keeps the traffic while the table permits it. | Dropping it whenever probes are lost. |
| Switches of 0.3.0 | No upgrade check. They drop what they do not know. | Refusing routes until every switch is upgraded. |

## Measurements

`test/datapath/keepalived_test.go` runs an unmodified keepalived in namespaces on one machine, and kills the controller before the failovers.
The time runs from when the new owner has the address until a client has an HTTP response from it, and includes the start of `curl`.

| Case | Time |
| --- | --- |
| A virtual IP, with multicast or unicast VRRP, after a stop, a preemption or a killed switch | 10 to 30 ms |
| Its public IP, through two gateways | 19 to 23 ms |
| An address that its owner does not announce, found by a poll | 0.6 s |

Spin checks `test/models/virtual_ip.pml` in at most 203,000 states, and in 3.5 million with both bounds raised to 3.

## What remains

- The lab's checker verifies that only a permitted candidate receives a virtual IP's packets. It does not require their delivery.
- A failover moves no connection entries.

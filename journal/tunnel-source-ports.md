# Only the switch may send tunnel packets

## Problem

A receiver checked only the outer source address. Any user of a hypervisor could read two port ids from `ip link` and
send a Geneve datagram that the remote guest took for a tenant's.

## Options

They were compared by their properties, not measured.

| Option | Verdict |
| --- | --- |
| A MAC over each packet | Needs keys and work per byte, and release 766c48d drops a packet with a second option. |
| A secret in the unused VNI | 24 bits can be tried in seconds. |
| Any source port below 1024 | Free, and the old release accepts it. But `ip_unprivileged_port_start=0`, a common setting for rootless containers, voids it at once. |
| Eight fixed privileged ports, 272 to 279 | Chosen. The running switch holds them, so the sysctl matters only while it is stopped. |

The price of fixed ports is one protected switch per IP address, and no start if another program has one of them.

A switch always sends from these ports. A receiver requires them only of hosts with the committed attribute, because
either end may be cut off with an older table. A test with two switches, upgraded one at a time under a TCP connection,
confirmed that 766c48d accepts them.

`--unprivileged-tunnel` is off by default. It gains only that the switch runs without a capability, as in the lab.

## Found on the way

Masquerading keeps a source port if it can, even one that a local socket holds. In a test against 766c48d, a namespace behind the
host's NAT bound port 272, and its datagram was delivered. A postrouting rule now drops such packets. Its first form tested for an input
device. By a reading of the kernel's VRF path from memory, not tried, local packets can have one too, so the rule tests for a local socket.

The rule's test then failed in 2 of 5 runs, by losing the guest's own datagram. The rule had the last priority, so the kernel had already
confirmed the dropped packet's NAT entry, which took one of the eight ports from the switch. The rule now runs just before the confirmation,
and the test uses 100 flows.

A host that was enrolled in a new cluster, but whose switch had not restarted, still sent the former cluster's packets. Ids and
addresses repeat, and a test delivered them to the new cluster's tenant. The VNI, which 766c48d ignores, now carries 24 bits of the cluster id.

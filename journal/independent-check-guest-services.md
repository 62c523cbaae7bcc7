# Independent check of the guests' services

A model that wrote none of the code read the switch's changes for 0.4.0, and tested them with real processes. Guests were network namespaces with no
route out, or libvirt domains without an operating system. The resolver was a mock. The machine was shared.

## Findings

| Bug | Status |
| --- | --- |
| [A rule for the network's CIDR allowed outside names](bugs/network-rule-allows-outside-names.md) | Fixed |
| [One tenant's pending queries made another's fail](bugs/tenant-exhausts-service-sockets.md) | Fixed. SERVFAIL fell from 80 of 100 to none. |
| [A stopped domain left its user data, and a removed port stayed bound](bugs/stopped-domain-leaves-guest-data.md) | Fixed |
| [Any local user reads user data through libvirt](bugs/local-user-reads-user-data.md) | Open, with a workaround |

These were left as they are:

- Only the complete reverse name of a private IPv4 address stays on the switch. `10.in-addr.arpa`, `ip6.arpa` and addresses in `100.64.0.0/10` go to the operator's resolvers.
- The services' rates apply to each port, not to each tenant. The guarantees now say so.
- By the code, a port with the metadata address would take its network's and its peers' requests. Only a network from feature level 1 can have one.
- The lab ignores the gateway's DNS errors without checking which port got them, and synthetic ports get no ICMP error. Only the tests with TAP devices cover these.

## What held

| Area | Tried |
| --- | --- |
| Identity | Equal addresses and names in two tenants, a replaced port, a peer of another tenant with the same domain, both hosts of a migration, spoofed sources, paths with `..`, a fragmented query |
| Blocked ports | A disabled or suspended port, or a suspended tenant, got no answer, even on an open connection. |
| Floods | SYNs with changing sequence numbers from one and from eight guests, and random TCP segments: 40 of 40 metadata requests of another tenant succeeded each time. |
| Parsers | 20 s of `FuzzQuery` and of `FuzzSegment` |
| Units | Debian's systemd as process 1 of containers, with libvirt 9.0: start, migration there and back, stop without a controller, autostart after a reboot without one, and purge. With `RestrictNamespaces=yes` the switch forwards, and `/readyz` names the cause. |
| Hook | Markup in the host name and user data arrived unchanged. A restart of libvirtd with a damaged record and no controller kept the domain running. |
| Tunnel port | Under systemd, `enroll` refused a port that another user had bound. That user could not bind it after `enroll`, or after the switch had stopped. |
| Restart | With 42 devices handed over, a rule was deleted while the switch was down. Its connection delivered nothing, and another survived, in 5 of 5 rounds. |
| Flow log | An unread pipe, a pipe without a reader and `/dev/full` each lost none of 10,000 datagrams of a logged rule. |
| Earlier bugs | 41 reproductions that concern guests, restarts, moves and the tunnel port passed, before the three fixes. |

## Figures

Each ran on 16 reserved CPUs. Steal was not recorded.

| Measurement | Result | Target |
| --- | --- | --- |
| First metadata request of 100 new guests, three runs | 300 of 300 | All |
| Another guest's DNS p99, 2,000 queries under each flood of `TestFloodLeavesAnotherGuestItsDNS` | 0.56 to 1.26 ms; 0.39 ms without one | 5 ms |
| Restart gap with 1,000 ports and macvtap devices, by pings every 5 ms | 0.34 to 0.35 s in three restarts; under systemd 0.36 to 0.39 s in five | 0.5 s |
| That switch while idle | 2.0% of a core; under systemd 1.6% | 5% |

## Not checked

A guest with cloud-init, AppArmor's restriction of user namespaces, and the accuracy of usage counts. Five or more quick moves were only read, with their unit test.

# Entries follow their port

Since only a SYN creates a TCP entry, a lost entry breaks its connection, and `port move` lost them all.

## Push or pull

The previous host cannot push: if the port was its last in the network, its table no longer has the network. It may also be cut off
from the controller. So the port's entry names its previous host, and the new host pulls.

Asking the other end's switch, which has the entry too, stays rejected: it could then claim that any connection was initiated by the moved port.

The previous host removes what it has handed over. Otherwise a port that returns finds connections that closed meanwhile, with stale windows.

## Who may pull

The first version checked only the cluster id, which is no secret, and a privileged source port. Root on any machine of the underlay could
read a bound port's entries, which the previous release did not allow. Writing was never open: only the table starts a session that imports.

| Option | Result |
| --- | --- |
| Answer only a host that the table names. | Not enough. A host whose last port of a network leaves loses the network, and never learns the new host. A host that is cut off from the controller does not either. Both would lose their connections. |
| Answer any request that a host certificate signs. | One compromised host could read every port of the cluster. |
| The table first. A signature only if the port has left for an unknown host, or the switch is not synchronized. | Chosen. A request for a bound port waits until the previous host has applied the move. |
| The controller signs a grant for each move, or leaves the new address in the previous host's table. | Exact, and not built: the first needs a new exchange with the replicas, and the second a table entry outside every span, with its own expiry. |

Migrations use no requests until they complete, and feature level 1 has none, so a rolling upgrade is unaffected. One goroutine verifies signatures
from a bounded queue, because a flood of forged ones would otherwise occupy the forwarding workers.

## Merging

`Import` kept the longer lifetime, so an established copy overwrote a reset. Now the state of one connection only advances. The SYN's
sequence number tells successive connections apart, and the younger wins. Where no SYN exists, the host that had the port first wins,
which corrects a UDP entry that a reply created on the new host. A property test that imports a history in any order found one error
in the first version: an old connection's SYN reopened a newer closed one.

Windows are not sent: they would be stale on arrival. The target sees only one direction until the guest arrives, so an entry judges nothing
until it has seen both. If the guest's first segment is a retransmission, the peer acknowledges data that the entry has not seen, and a strict
check would stall the connection for good. Such entries therefore accept any acknowledgment within the window.

## The `unexpected_control` drops

A port had one session. A second migration within 30 s replaced it on the middle host, while the first host kept retransmitting its
periodic transfer every 10 ms for the last 20 s of its grace period. On a virtual clock the previous release counts 2,001 drops; 1,875 had been observed
on real timers. Sessions are now per port and peer, periodic transfers end with the migration, and retransmissions back off.

## Two formats

The previous release counts a message of format 2 as a drop. So a migration starts in format 1, with a marker in the high half of the
sequence number. That release imports the message. This one answers that it has format 2, and gets the entries again with their TCP options.

## Dropping format 1 and signed requests (0.4.0)

- A switch sends only format 2, and proves a pull only with a grant. It still answers the offers of 0.3.0, and skips the signature in its requests.
- An offer also told the receiver that entries without a session were harmless. Without it, they count as `unexpected_control` only if the table shows their sender as fenced.
  A marker for a session's first message would have kept the count for strangers, at the price of a state in each session.
- With switches of 0.3.0 and 0.4.0 on four hosts, 280 TCP connections survived three migrations, four moves and the upgrades between them. A host of 0.3.0 counted one `unexpected_control`.

# Entries follow their port

Since only a SYN creates a TCP entry, a lost entry breaks its connection, and `port move` lost them all.

## Push or pull

The previous host cannot push: if the port was its last in the network, its table no longer has the network. It may also be cut off
from the controller. So the port's entry names its previous host, and the new host pulls. The previous host cannot check the
requester against its table either. It checks the cluster id and the privileged source port, which trusts the underlay: a machine on it that
can send from such a port can read a port's tuples, and take those of a port that has left. Signed requests would close that, and were not built.

Asking the other end's switch, which has the entry too, stays rejected: it could then claim that any connection was initiated by the moved port.

The previous host removes what it has handed over. Otherwise a port that returns finds connections that closed meanwhile, with stale windows.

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

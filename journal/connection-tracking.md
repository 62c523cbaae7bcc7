# Connection tracking: who initiated, and where the entries live

## One entry per connection

The rule is that a packet passes if its own direction is allowed, or if its reverse is tracked and
allowed. It leaves open whether a reply that is allowed in its own right creates a second entry.

- **Every allowed packet creates an entry.** Take a client that allows all ingress. After the
  server's rule is revoked, the server's ACKs have made it an initiator, and the client's data passes
  as replies. The revocation never cuts the connection. Rejected for this counterexample.
- **The first allowed packet decides.** Chosen. The cost: if policy reverses and the other end starts
  a UDP exchange on exactly the mirrored ports, its replies are dropped until the old entry expires
  (at most 300 s, because a revoked entry is not refreshed). A TCP SYN replaces the entry at once.

TCP state selects only the timeout. Window tracking would have to follow a migration packet by
packet, and would drop hand-built frames that policy allows.

## Surviving a restart

Saving at exit does not cover SIGKILL, and periodic saving loses the newest connections, so the table
is a memory-mapped file. These choices follow from reasoning, not from measurements:

- The records are a dense array, and the hash index is rebuilt at start-up. A hash table in the file
  would make one 4 KiB page resident per connection on a lightly used switch.
- A record is valid once its expiry time is stored, and that store comes last. No kill can leave a partial entry.
- The file grows by `fallocate`. A store to a hole on a full disk would raise SIGBUS.
- The header has the boot id. The file is never synced, so after a power loss it could be torn.

## Fairness

An entry is charged to the port that initiated it. Charging the local port would let any permitted
client evict a server's other connections.

## Migration

The two switches replicate entries directly, as Geneve control packets. Relaying them through the
controller would make its load depend on the number of flows. Asking the remote end of each connection,
which also has the entry, would mean trusting its word, and both ends must decide alone.

The first version relied on a 10 ms retransmission when the old host applied `begin` before the new
one. Review showed that `begin --wait` and `complete --wait` together can be quicker than that. A
session now announces its start, and the peer retransmits at once.

## Fragments

Reassembly would need a buffer per datagram on both switches, and refragmentation afterwards.
The switch instead remembers the ports of the first fragment and holds only fragments that overtake it.
It stores ports and not a verdict, so a revocation also stops the rest of a datagram.

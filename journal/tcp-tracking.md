# TCP as nf_conntrack tracks it, and a table shared by tenant

## Problem

Any allowed packet created an entry. Wherever a switch saw a reply first (after a move, on a migration's target,
after an eviction), the entry was reversed, and deleting the rule no longer cut the connection.
[connection-tracking.md](connection-tracking.md) had rejected window tracking because it would drop hand-built
frames. It does not: an invalid segment is judged by its own direction's rules, as behind `ct state established accept`.

## What the comparison with Linux found

The state machine was written from the source of Linux 5.x and later patches, and then compared with a running 7.3.

- Two errors of ours. A reset that followed joined or fragmented data did not close, because only the window was
  extended and not the last segment's end. An ICMP error matched an entry whatever echo type it quoted.
- Two rules of 7.3 for which no source was found, and which were inferred from its behaviour. A SYN-ACK that acknowledges the SYN
  exactly replaces an earlier invalid one. A responder's reset in `syn_recv` is ignored unless one of its numbers is exact.
  Wrong guesses: that any SYN of the responder restarts its side; that the inexact reset is accepted without closing;
  that a reset of an ignored SYN always needs the ACK flag; that a plain reset may match the initiator's acknowledgment.
  Each failed within 40 seeds.
- An ignored reset does not count as a reply. Two of seeds 1 to 250 showed that.
- Seeds 1,001 to 1,250 were then run once, without tuning: 5 of their 25,000 flows differ, all in the state and none first in a verdict.
  Four have a reset in `syn_recv`, so the inferred rule was not exact. One has a SYN in `time_wait`.
- Guessing from random flows had been the wrong method. A matrix of sequence numbers against acknowledgments, after each of about 15 short handshakes, gave
  the rule at once. The reset closes if its sequence number is the responder's next. With the ACK flag it also closes if it acknowledges all of the initiator's data or an
  ignored SYN, repeats the responder's highest acknowledgment, or is its first. A match with the initiator's acknowledgment, which we had accepted, does not count.
- The SYN in `time_wait` follows from the source of 6.12. A SYN-ACK that answers an ignored SYN clears the record of the FINs before its window is checked.
  If it is then invalid, the state stays, and a later SYN is ignored. The switch now does the same for the initiator. It deliberately does not for the responder,
  whose SYN would pass as a reply.
- The reset rule is not in every build of 7.3.0: on a second one, 260 seeds of about 660 failed. The test now probes the kernel for it, and otherwise
  sends no such reset.
- Seeds 7,001 to 7,250 were then run without tuning, on a kernel with the rule: 1 of 25,000 flows differs, at the responder's deliberate SYN.
- A fragmented segment beyond the window also differs, because the first fragment does not tell its length.

## Datagrams after a revocation

"NTP from the other end gets replies at once" and "a server's heartbeat must not reopen a cut exchange" are the same packets.

| Option | Result |
| --- | --- |
| The responder always takes over. | UDP revocation fails wherever the client admits the server. |
| It never does (before). | Mirrored services stall for 300 s. |
| It does if the ports are equal or its rule names the destination port. | Chosen. Both say that the destination is a service and not a client's socket. |

A cut entry used to expire after 300 s, and the next heartbeat reversed it. It now lives while either end sends, and is evicted last.

## Eviction

Each of 16 shards keeps heaps of tenants and ports, so the victim is exact within a shard, and a seeded hash makes a shard a
fair sample. With 65 ports flooding a table of 65,536, another tenant kept 6,222 of 26,214 connections before, and keeps all now.

Always evicting unanswered entries first was rejected by reasoning: in a port that is full of idle connections, each handshake would evict
the one before it. A class must have a sixteenth of the port's entries. Dropping new connections, as Linux does, would let leaked
entries block a port for a day. The index grows by linear hashing, because a doubling would rehash a whole shard under its lock.

## Cost

CPU time per call of `Track` (`BenchmarkTrack`), alternated with the previous release on a loaded 8-core VM:

| | Previous release | UDP | TCP |
| --- | --- | --- | --- |
| Existing entry; `hash/maphash` over the ordered ends, and `==` | 33 to 48 ns | 61 to 68 | 83 to 99 |
| Existing entry; folded multiplication, and comparison by field | 39 to 62 | 35 to 57 | 57 to 89 |
| New entry with an eviction | 740 to 970 | 820 to 930 | |

The hash and the comparison were changed together. Segments that the receiver joins update the entry once per joined frame.

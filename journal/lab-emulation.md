# Emulated hosts

## Problem

A switch process has 7 threads and 5 MiB, so a machine with 32,768 threads holds about 4,000. The region has 30,000 hosts, whose tables
hold 1.25 billion entries in all: more than 60 GB as bytes alone. The collapses of 0.3.0 appeared only above 10,000 hosts, and until now
only on 24 borrowed machines.

## What is emulated, and what is not

| Option | Result |
| --- | --- |
| A protocol client of the lab's own | Rejected. Every collapse comes from how the agent redials, hedges and resyncs. A second implementation would measure itself. |
| The product's agent, each host with its own table | Rejected without a run: 1.25 billion entries with their trees and indexes do not fit 128 GB. |
| **The product's agent, with shared segments** | Chosen. Eight processes of 3.1 GiB hold the region. The agent needed no change at all. |
| Tables of digests only | Rejected. A resync needs entry hashes, and a digest that the host merely copies verifies nothing. |

An earlier prototype turned sharing on with a global variable. Now a table carries a pointer to its `flowtable.SegmentCache`, and the
emulator's store hands the agent such a table as its first one. The cache's key is the network, the digest of the segment before, and a
128-bit hash of a block of at most 256 instructions. A block never depends on how a delta was chunked. Each host still parses all
updates and compares its own table's digest. Two hosts that built equal segments separately share again from their next update.

The cache drops results by count, in two generations, because `flowtable` reads no clock.

In a scale-out, a delta holds hundreds of changes, and each was a block that every host decoded, hashed and looked up. A block now points to the one that last
followed it, and a host compares its bytes with those. It thereby verifies the same bytes, and still compares its table's digest. This is no gain of the product.

## Faults

| Fault | Options |
| --- | --- |
| Partition | The lab's filter for processes duplicates every descriptor of both ends. That took 190 ms for one real host at 7,500 hosts, so it cannot serve two faults a second or 10,000 at once. An emulated host instead sets an RFC 2385 key on its own sockets: the replica's kernel drops signed segments, and the host's kernel unsigned ones. No socket option loses only the outbound direction, so there the host's writes wait. |
| Pause | A signal would stop all hosts of the process. The host's reads, writes, dials, timer and publications wait instead. |
| Disk | The store is a pointer to the last table. The product's store turns every damage into an empty store, so that is all that the agent can see. |

## Records

A datagram for each delta would have added a system call to the three that a delta costs. Each host appends to its own slice, and the
lab drains a process four times a second. The final tables are summarized in the emulator, once for each shared segment: through the
API they would be 1.25 billion JSON objects. The true difference of a resync is computed after the run, from the two tables that it keeps.

## Cost

Profile of one emulator at `region --scale 0.25`, against the daemons of 0.3.0:

| Part | Share of its CPU time |
| --- | --- |
| Writing acknowledgments, which on loopback includes the replica's receive path in the kernel | 36% |
| Reading | 16% |
| The agent's handling of a message, with the table | 21% |
| TLS records, the scheduler and the collector | The rest |

No function outside the kernel has more than 3%. What is left is the cost of one TCP connection for each host, which is the point of the
emulation. At scale 1 the emulators used 7.5 cores.

## Wrong guesses

- The first start-up took 58 s for 30,000 hosts. It kept 256 hosts starting at a time, in the order of their indexes, and consecutive hosts
  share a process. So one of eight emulators worked. Each now starts its own.
- The standby connections of all hosts fell into the first seconds of the replay, and were 15% of an emulator's profile. The lab now waits for them.
- A tenth of the real hosts were taken from those with faults. In a short run that was every faulty host, so no emulated host had a fault.
- With 100 real hosts, `wide-network --scale 5` offers 500,000 packets a second to them alone. Use `--packet-rate` with `--real-hosts`,
  except for the `region` profiles, whose rate is meant for 200 hosts.
- Reusing a loaded cluster directory was not built. The history must hold the commits of the topology for the checker, and the addresses
  of hosts belong to one loopback block. It would save a quarter of a 30 s run at full size, and nothing on a fresh machine.

# Independent check of the packet path

A model that wrote none of the packet path checked it at b38c563, and again after the fixes below. It ran the real programs
on two hosts in network namespaces, with two workers each and Linux guests on TAP devices. The checker was not committed.

## Promises and scenarios

| Promise | Scenario | Result |
| --- | --- | --- |
| 3, 4: no older version forwards after enforcement | A local and a remote sender overfill the queues of limited ports, with fragments. 25 revocations and 2 port deletions per run. The receiver's kernel timestamps are compared with the API's answers. | 4 runs, 48,658 datagrams received: none late, altered or from the other tenant |
| 6: tenants are independent | A second tenant with the same addresses sends meanwhile. | 10,714 of 10,714 |
| Connections survive restarts, moves and migrations | Four verified TCP streams with ECN, receive buffers up to 32 MiB, 0.5% loss, CE marks and reordering. A run has 12 steps: restart, move, migration or aborted migration, each with a SIGKILL. | Findings 3, 4 and 6. No wrong byte. |
| The same | A port leaves and returns while its switch is stopped, or cut off from the controller. | Findings 1 and 2 |
| Connections survive an upgrade | SIGKILL while 766c48d's connection file (about 180,000 entries) is converted. | 44 kills before the rename in 4 runs; the busy and the idle connection continued |
| Limits leave connections intact | 60 random changes of all four limits under TCP. | 4 runs passed |
| Bad input is dropped | 150,000 mutated frames, with TSO sizes from 1; 100,000 mutated tunnel and control datagrams from an unprivileged port. | 4 runs each: no crash, and TCP continued |
| The classifier equals a linear scan | Boundary ports, priorities and prefixes; six protocols. | 24,000 lookups equal |
| 3 to 5 on synthetic ports | The lab's `stale-cache` and `random-faults`, seed 41, 20 hosts, with the lab's checker. | 65,618 packets, no violation |

The kernel had no netem, so reordering came from rewriting tunnel source ports, which spreads a flow over both workers.
Each SIGKILL followed a change at once, but with three entries it rarely falls inside a transfer.

## Findings

1. **A port left and returned while its switch was stopped: 4 of 4 streams stalled** as `invalid_reply`. The file had the
   old windows, and the first table counted as no arrival. Now it does, so such ports learn their windows after each restart.
2. **The same while the switch was cut off.** If the previous host was the same before, the port's entry does not change, so
   nothing was pulled. A host now announces a departure to the port's previous host until some host pulls. A version in the
   binding would also survive a restart of the announcing switch, but needs changes to the state and the entry format.
3. **A guest returned to the source of an aborted migration, and stalled.** A target that also has the other end learns both
   windows before the guest arrives, so it reports no change. The source now forgets its windows at an abort.
4. **A migration back within 30 s stalled for 13 s** (4 of 12 runs). The target acknowledged and discarded entries that came
   before it had applied the migration, until the next full transfer. The first guess, an inflated RTO in the guest, was wrong.
   It now leaves them unacknowledged.
5. **A former host gave its entries to any host, and then removed them.** That is a wrong result without any attacker: a host
   with an outdated table takes them from the port's real host. A request that the table contradicts is now refused, and
   entries that go to an unconfirmed host are retained. Refusing every unconfirmed host would break each move of a network's
   last port on a host. **Left:** any hypervisor can still read entries; closing that needs a request signed by the controller.
6. **3 of 82 runs after the fixes stalled for over 10 s in the middle of a migration. The checker caused it,** as the next section shows.

Findings 1 and 3 have `TestConnectionContinuesAfterItsPortReturns` in test/datapath, and 2, 4 and 5 have tests in
migration/departure_test.go. Each failed before its fix.

## The stalls were inside the guest

The checker moves a guest by deleting its network device and creating another, which a VM does not do. A second model repeated
only the first three steps: 15 of 257 migrations stalled, on Linux 7.3 under CPU load.

A TCP socket of the moved guest had kept a route to the deleted device, which the kernel replaces with its blackhole device.
The socket's packets never left the guest, so no switch could count a drop.

- In a stalled receiver, `nstat` counted one outgoing segment for each retransmission, but a capture in that guest saw none.
- `perf record -g -e skb:kfree_skb` showed TCP output dropped in `blackhole_neigh_output` and `ip_fragment`, at the times of the
  backoff: 1, 2, 4 and 8 s apart. The blackhole device's MTU is too small for data, and for an acknowledgment with two SACK blocks.
- Of the 14 stalled runs with complete counters, 10 had `IpFragFails` in the moved guest, and the other 4 had the uncaptured acknowledgments.
  A stalled sender recovered after about 13 s. A stalled receiver did not recover while it was observed.
- **Control:** with the guest's address on a permanent bridge, of which only the port is deleted, 0 of 385 migrations stalled.
  The slowest step took 2.2 s.

Wrong guesses: a wrong destination MAC from the flow cache, and a stale input route. The capture and `IpInDelivers` refuted them.
A test that moves a guest under continuous traffic must keep the device that has the guest's address.

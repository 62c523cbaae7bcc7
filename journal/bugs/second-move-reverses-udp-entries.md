# second-move-reverses-udp-entries

After two moves, reversed UDP entries of the intermediate host replaced the correct ones.

- **Status:** limit
- **Remains:** If both ends of a new UDP exchange have just changed hosts, its entry can be reversed by a reply that follows the request sooner than an entry travels between hosts.
- **Found by:** an independent check of the packet fixes.
- **Symptom:** Revoked datagrams passed as replies.
- **Cause:** A reply that precedes the import creates the opposite entry, and every import from a former host won. A receiving host
  inferred the initiator from the order of packets, although it cannot know whether its guest still runs there.
- **Fix:** The sending host states the direction in two reserved bits of the Geneve header. An entry that a marked reply created is
  provisional. An entry is verified only if the initiator's host had all of that port's entries. Between equals, the older one wins, by an
  age in microseconds. This replaced three guesses: that every tunnel packet to a migrating port may be a reply, that a late source's
  unanswered entries are, and that a receiver's history verifies an entry. A mark changes no verdict and reverses no entry by itself, and a
  false reply mark ends when the guest answers on a host that has all its entries.
  A pulled entry counts as older by the pull's round trip, or by two from a host before the previous one, so the earlier host wins when the
  order is uncertain. A round trip of 10 ms or more is not added, because it may be a retransmission: adding it failed seed 20193. The
  target of a migration counts as earlier if the source has missed the port's departure and return (seed 27822).
- **Failed attempts:** Preferring every answered entry on a target (`lost-reply-reverses-migrating-server`). Letting age protect every
  unverified copy rejected delayed correct entries. A reply bit alone passed 6,000 seeds, but failed 4 of 1,500 once packets were lost too.
  Microsecond ages on top left 6 of 5,000, mostly because a source that its guest had left verified a wrong entry; hence the request mark.
  Comparing those ages before the marks failed 1 of 4,000, because an import seems younger by its time in transit.
- **Why the remaining case cannot be fixed:** Let both ports migrate. In one history, A sends from its target, B receives on its source, switches over
  and replies; each target loses its copy of the other's packet. In another, A and B exchange roles. Every host sees the same packets and
  tables in both, because no switch sees a switch-over. Only the order of the two first packets differs, and hosts without synchronized
  clocks cannot resolve it below the time in transit. A real guest's downtime must be shorter than that.
- **Measured:** Before the round trip was added, and before [stale-transfer-completes-pull](stale-transfer-completes-pull.md) and
  [migration-host-keeps-stale-windows](migration-host-keeps-stale-windows.md) were fixed, the two random tests failed 4 and 6 of 20,000 seeds.
  The first now passes 40,000 seeds. The variant with loss failed 2 of 40,000 (25915 and 33130).
- **Missed moves:** In both seeds a cut-off host believed that it had all of the port's entries, and verified the entry of a reply, which
  outranked the unmarked request's. A host that learns of missed moves now withdraws the verification before the first import. Both seeds pass,
  and so did 6,500 others; the 40,000 were not repeated.
- **Mixed releases:** 766c48d and a8ef4fa neither read nor set the byte of the marks, so their packets are unmarked. On the programs, with
  each as the peer and as the other host of two migrations, exchanges in both directions passed and kept their initiators.
- **Cost:** A clock read for each new flow other than TCP, and 8 bytes for each queued frame (not measured). The host of the other end needs
  the fix too: its packets are unmarked otherwise. Between two unmarked entries, the result is right only if the import's time in transit is
  below the time between request and reply. A false reply mark can reverse a request that the guest answers within 2 s from another host.
- **Test:** `TestSecondMoveKeepsInitiator` (all 32 cases were reversed), `TestSourceThatMissesMigrationAndMoveKeepsInitiator` (reversed),
  `TestRandomMovesKeepConnections` (2 of 3,000 seeds failed), `TestRandomMovesWithLossKeepConnections`,
  `TestTunnelPacketsCarryTheirDirection`, `TestPeerCannotMakeResponderTheInitiator`,
  `TestUnmarkedRequestThatIsAnsweredAtOnceAfterMoveKeepsInitiator` (reversed), `TestHostThatMissedDepartureAndReturnKeepsInitiator` (reversed).
  `TestUnmarkedRequestThatIsAnsweredAtOnceFromTargetKeepsInitiator` shows what remains.

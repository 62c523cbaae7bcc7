# second-move-reverses-udp-entries

After two moves, reversed UDP entries of the intermediate host replaced the correct ones.

- **Status:** partly fixed
- **Remains:** A host that is cut off from the controller while its guest already runs elsewhere can pass on a reversed UDP entry, if the port moves again before it reconnects.
- **Found by:** an independent check of the packet fixes.
- **Symptom:** Revoked datagrams passed as replies.
- **Cause:** A reply that precedes the import creates the opposite entry, and every import from a former host won.
- **Fix:** An entry is unverified if its host lacked the earlier entries of both ends, which also covers a dead or fenced host. It yields to
  a verified one, and a clearly younger import loses. Retransmitted entries keep ageing. In a migration, an answered entry beats an
  unanswered one to the migrating port, for a source that learns of the migration late. A first attempt let age protect every unverified
  copy, and the random test showed that it then rejected delayed correct entries. In what remains, the cut-off host's entry looks like a
  request that the guest answered after a move.
- **Cost:** A read lock for each new flow other than TCP (not measured), and the last spare flag of the message. Entries of the previous
  release count as verified.
- **Test:** `TestSecondMoveKeepsInitiator` (all 32 cases were reversed), `TestCutOffSourceKeepsInitiator` (reversed),
  `TestRandomMovesKeepConnections` (11 of 1,000 seeds failed; now none of 5,000). `TestSourceThatMissesMigrationAndMoveKeepsInitiator` shows
  what remains.

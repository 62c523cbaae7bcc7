# second-move-reverses-udp-entries

After two moves, reversed UDP entries of the intermediate host replaced the correct ones.

- **Status:** partly fixed
- **Remains:** A host that is cut off from the controller while its guest already runs elsewhere can keep or pass on a reversed UDP entry.
- **Found by:** an independent check of the packet fixes.
- **Symptom:** Revoked datagrams passed as replies.
- **Cause:** A reply that precedes the import creates the opposite entry, and every import from a former host won.
- **Fix:** An entry is unverified if its host lacked the earlier entries of both ends, which also covers a dead or fenced host. It yields to
  a verified one, and a clearly younger import loses. Retransmitted entries keep ageing. A migration's target treats as provisional what a
  late source created from tunnel packets over 2 s after the migration began. Preferring every answered entry there was a regression
  (`lost-reply-reverses-migrating-server`): it reversed requests that the guest answered on the target. A first attempt let age protect
  every unverified copy, and the random test showed that it then rejected delayed correct entries. In what remains, the cut-off host's entry
  looks like a request that the guest answered after a move.
- **Cost:** A read lock for each new flow other than TCP (not measured), and the last spare flag of the message. Entries of the previous
  release count as verified.
- **Test:** `TestSecondMoveKeepsInitiator` (all 32 cases were reversed), `TestCutOffSourceKeepsInitiator` (reversed),
  `TestRandomMovesKeepConnections` (11 of 1,000 seeds failed; now 2 of 3,000, both with such a cut-off host and outside the default 320),
  `TestRequestOnSourceAndReplyOnTargetKeepInitiator` (reversed by that regression). `TestSourceThatMissesMigrationAndMoveKeepsInitiator`
  shows what remains.

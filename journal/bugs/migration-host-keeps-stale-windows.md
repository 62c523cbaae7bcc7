# migration-host-keeps-stale-windows

A TCP connection stalled after a switch-over to a host that had lost copies of its segments.

- **Status:** fixed
- **Found by:** an independent check of the packet fixes, with more seeds of the random move tests. It was not run on the programs.
- **Symptom:** The responder's segments were dropped as invalid replies.
- **Cause:** A host of two migrating ports sees both directions, and learned their windows. No guest retransmits a copy that only this host
  loses, so the windows fell behind. Also, a host that missed the end of one migration and the start of the reverse one kept its windows.
- **Fix:** An entry records whether each end's last segment was local or tunneled. During a migration a change forgets the windows, and
  they keep being learned while both are tunneled. Every arrival of a port forgets them, also during a migration.
- **Cost:** A byte of each side of an entry, which an earlier release ignores, and a store for each TCP segment (not measured).
- **Test:** `TestTargetOfBothEndsEvaluatesNoWindowsAfterLoss` (it stalled), seed 9356 of `TestRandomMovesKeepConnections`, and seeds 9077, 13288
  and 18079 of the variant with loss.

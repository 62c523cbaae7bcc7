# disputed-leader-spreads-state-by-snapshot

A leader with a memory fault won a dispute by copying its state to the missing replica.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** The intact replica exited as diverged, and a saved revocation was lost.
- **Cause:** `serveSnapshot` sent the disputed state, and the copy counted as a second opinion.
- **Fix:** A disputed replica sends its stored snapshot if that lists the caller, which then replays the log itself. The stored snapshot can
  have the fault too, so the recipient never confirms its source until all voters agree. The state summaries spread these pairs, and the source stores them.
- **Cost:** If the recipient agrees with its source, the dispute lasts until the operator replaces a replica or restores.
- **Test:** `TestDisputedLeaderDoesNotWinByItsSnapshot`. `TestCopyOfADisputedStateDoesNotConfirmItsSource` was added with the fix.

# removed-replica-omits-last-announcement

A replica that was removed just after another had joined did not tell its switches the new address.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** Seen once: a switch of a8ef4fa knew only the removed replica. It was reproduced in the reconciler, not with the programs.
- **Cause:** A changed list was announced only every 250 ms, and never if it changed in the first 250 ms after a start.
- **Fix:** Each session records the last list that it was sent. It gets a changed one before its `Disconnect`, and in the first interval too.
- **Cost:** At most one more message when a stream ends. As before, a switch learns addresses only from a replica that it reaches.
- **Test:** `TestSwitchLearnsAReplacementOutsideThePeriodicAnnouncement`, of which both cases failed without the fix.

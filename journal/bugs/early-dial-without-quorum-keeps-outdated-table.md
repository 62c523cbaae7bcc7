# early-dial-without-quorum-keeps-outdated-table

A former machine that dialed while a replica without a quorum was loading its state kept its outdated table.

- **Status:** fixed
- **Found by:** an independent check of the fix of [early-dial-keeps-outdated-table](early-dial-keeps-outdated-table.md).
- **Symptom:** 30 s after the load it passed 20 of 20 packets of a deleted tenant, while the replica's local answer was "enforced".
- **Cause:** The Hello was judged by the empty state, and again only after the wait for a quorum.
- **Fix:** Until its admission, a session repeats both checks each second. If the machine is now retired or its table is outdated, the stream
  ends, and the next Hello gets the usual answer.
- **Cost:** One goroutine per session until its admission. Such a machine forwards until the next check and its next Hello.
- **Test:** `TestStreamThatAwaitsAQuorumEndsOnceItsTableIsKnownToBeOutdated`, which timed out without the fix. The bug's script passes,
  also with a restore and with a decommissioned host.

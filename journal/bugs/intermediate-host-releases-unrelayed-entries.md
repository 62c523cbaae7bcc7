# intermediate-host-releases-unrelayed-entries

Two quick moves could lose a port's connection entries.

- **Status:** fixed
- **Found by:** `TestRandomMovesKeepConnections`. It was not reproduced with the programs.
- **Symptom:** The last host had no entry of an established connection.
- **Cause:** The intermediate host imported the entries after it had sent an empty transfer, and released them at that transfer's
  acknowledgment.
- **Fix:** A handover waits for the host's own pulls and for a pending transfer.
- **Cost:** The release can come 2 s later.
- **Test:** `TestIntermediateHostRelaysEntriesBeforeItReleasesThem` (the entry was missing).

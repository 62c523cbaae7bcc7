# interrupted-snapshot-restarts-from-zero

A snapshot never arrived over a link with short, recurring outages.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** 45 MiB crossed the link in 100 s for a snapshot of 11 MiB.
- **Cause:** About 2 s of silence ended the call, and each fetch starts anew.
- **Fix:** From the first frame of its response, a call tolerates 15 s of silence.
- **Cost:** A transfer from a peer that vanishes fails after 15 s, unless a new leader ends it. Longer outages still restart it.
- **Test:** `TestTransferInProgressOutlastsAShortOutage`.

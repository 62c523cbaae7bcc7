# probe-backoff-stalls-connection

A narrow path to a peer that was down at its first use stalled connections after its return.

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** Full segments were delayed by 26 s.
- **Cause:** The probes of a peer that had never answered kept their backoff.
- **Fix:** A probe from that peer starts a measurement at once.
- **Cost:** A lock for each probe request.
- **Test:** `TestProbeOfASilentPeerEndsTheBackoff` failed without the fix.

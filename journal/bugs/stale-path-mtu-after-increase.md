# stale-path-mtu-after-increase

After the underlay MTU rose, a packet that fitted got "fragmentation needed".

- **Status:** fixed
- **Found by:** an independent check of the packet path.
- **Symptom:** The guest cached the former MTU for 10 minutes.
- **Cause:** A path kept the limit that came from the host's own device until its next measurement.
- **Fix:** An increase lifts that limit from the paths.
- **Cost:** None.
- **Test:** `TestPathFollowsIncreaseOfTheUnderlayMTU` (the path kept 1,500).

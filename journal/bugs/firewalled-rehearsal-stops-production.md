# firewalled-rehearsal-stops-production

A rehearsal at a stopped member's address, behind a firewall, stopped a cluster with a quorum without `--force`.

- **Status:** fixed
- **Found by:** an independent check of the consensus fixes.
- **Symptom:** `backup release` succeeded, and production answered 503.
- **Cause:** A shared address implied `--force`, on the assumption that the former cluster would reach it anyway.
- **Fix:** Nothing implies `--force`. With a shared address, the check is repeated for 3 s, in which that contact can
  stop the former cluster.
- **Cost:** Such a refusal takes 3 s.
- **Test:** `TestSharedAddressDoesNotForceASupersession`. Without the fix, the former replica was superseded.

# prune-drops-host-enrolled-during-hold

A host that enrolled again during a restore's hold was sometimes not awaited. No release had this bug.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** A revocation read as enforced while the cut-off host delivered revoked packets.
- **Cause:** The host's interval ended at the restore's version. A `Prune` that was proposed before the enrollment did not list the host as lagging, and so deleted it.
- **Fix:** The interval ends at the enrollment's version.
- **Cost:** None.
- **Test:** `TestPruneFromBeforeAnEnrollmentKeepsTheResumedHostAwaited`, which found no interval without the fix.

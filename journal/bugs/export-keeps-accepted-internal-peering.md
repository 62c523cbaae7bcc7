# export-keeps-accepted-internal-peering

`apply --prune` of an export kept the later acceptance of a request between two networks of one tenant.

- **Status:** fixed
- **Found by:** an independent check of the fix of [exports-cannot-undo-accepted-peering](exports-cannot-undo-accepted-peering.md).
- **Symptom:** It printed "no changes", and 20 of 20 packets still passed. A reversed request was kept too, with a warning.
- **Cause:** Only another tenant's policy could prune the other side's consent.
- **Fix:** If the tenant owns both sides, `--prune` deletes the peering and creates the listed request.
- **Cost:** A file that is applied with `--prune` must drop `state: requested` to keep such a peering active.
- **Test:** `TestPruneRestoresARequestBetweenTwoNetworksOfOneTenant`, which failed without the fix.

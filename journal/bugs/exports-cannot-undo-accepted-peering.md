# exports-cannot-undo-accepted-peering

Two tenants' exports with a requested peering could not be applied again after its acceptance.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** `apply --prune` failed with "pruning would delete it", although neither file listed an active peering.
- **Cause:** A listed request counted as a listed peering.
- **Fix:** The plan deletes the peering and creates the request again.
- **Cost:** None.
- **Test:** `TestExportsUndoAnAcceptedPeering` failed without the fix.

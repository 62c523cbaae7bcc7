# renamed-export-with-peering

An export with a peering of the tenant's own networks could not be renamed.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** `expected a or b to have the form staging/NETWORK`.
- **Cause:** The export qualified its own networks with the tenant's name.
- **Fix:** It omits that name in peerings, as it does in `remote_network`.
- **Cost:** Exports write `web` where they wrote `acme/web`.
- **Test:** `TestExportWithOwnPeeringCanBeRenamed`: the apply failed.

# listed-incoming-request-is-accepted

A tenant's `apply` of the items of `peering list -o json` accepted incoming requests.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** An item with `state: requested` and another tenant's network as `a` gave the tenant's consent.
- **Cause:** `normalizePeering` swapped the sides, so the item became the tenant's own request.
- **Fix:** A request keeps its direction, and an incoming one is ignored with a warning.
- **Cost:** With `state: requested`, a file must name the tenant's own network as `a`.
- **Test:** `TestListedIncomingRequestGivesNoConsent`.

# foreign-dry-runs-get-tenant-throttled

Another tenant's dry runs got a tenant's transactions refused.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** 8 of 16 large transactions got 429.
- **Cause:** Any peering request to the tenant, even one that was rolled back, outdated its preparations. Its transactions then
  ran on the applier and counted as stalls.
- **Fix:** A preparation is compared by records, without other tenants' requests, and gets the current requests when it is
  installed. That covers committed requests too.
- **Cost:** The comparison takes time linear in the tenant's peerings if any was written.
- **Test:** `TestOtherTenantsRequestsDoNotOutdateAPreparation` found three preparations outdated.

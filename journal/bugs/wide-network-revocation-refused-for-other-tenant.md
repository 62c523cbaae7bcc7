# wide-network-revocation-refused-for-other-tenant

A flooding tenant's revocations in a wide network got 429 because of another flooding tenant.

- **Status:** fixed
- **Found by:** an independent check of the clients and the API.
- **Symptom:** With a network on 1,000 hosts, 25 of 25 deletions, one a second, were refused.
- **Cause:** The charge for those hosts made each change large, and all flooding tenants share the lane of large requests.
- **Fix:** That of [accepted-peering-blocks-revocation](accepted-peering-blocks-revocation.md). No deletion was then refused.
- **Cost:** See there.
- **Test:** `TestFloodingTenantRevokesAfterAnUnforeseenCost` got 429. `TestUrgentRequestsPassAClosedBucketWithinAShare` also checks the recovery.

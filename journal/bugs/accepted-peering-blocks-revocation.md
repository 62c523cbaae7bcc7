# accepted-peering-blocks-revocation

After one 429 and one accepted peering, a tenant's revocations got 429 on all replicas.

- **Status:** fixed
- **Found by:** an independent check of the clients and the API.
- **Symptom:** A `rule_delete`, sent every 2 s, was refused 32 times in 65 s.
- **Cause:** The estimate hides the size of the other network, so the real charge raised the account's mean cost. That mean sent
  each small request to the closed lane of large ones, and each 429 extended the flooding.
- **Fix:** A flooding account that attempts at most four small transactions a second on a replica passes the lanes, whatever its mean is.
  Operations that may activate a peering do not qualify. A stall during an exempt request suspends the account's exemptions, and all
  exempt requests together stay within the share of flooding tenants' small requests.
- **Cost:** With many flooding tenants, that share admits only two or three exempt changes of 2,000 hosts a second on each replica.
  A sender that retries faster, as a
  `Queue` does after a refusal, waits for the lanes, except with deletions ([retried-revocation-stays-refused](retried-revocation-stays-refused.md)).
- **Test:** `TestFloodingTenantRevokesAfterAnUnforeseenCost` got 429. `TestUrgentRequestsPassAClosedBucketWithinAShare` checks the bounds.

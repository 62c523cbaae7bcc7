# retried-revocation-stays-refused

A flooding tenant that retried a revocation over four times a second got 429 for as long as its lane was closed.

- **Status:** fixed
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** The refusals could last 2 minutes, although one attempt a second would have succeeded.
- **Cause:** Refused attempts counted toward the rate above which an account gets [no exemption](accepted-peering-blocks-revocation.md).
- **Fix:** Above that rate, four small transactions a second still pass if they only delete rules, peerings or ports. They use what slower
  senders leave of the exempt share.
- **Cost:** Flooding tenants can commit those deletions sooner. A `rule_put` or `port_regroup` that revokes still needs the lower rate.
- **Test:** `TestUrgentRequestsPassAClosedBucketWithinAShare` and `TestFloodingTenantRevokesAfterAnUnforeseenCost` failed without the fix.

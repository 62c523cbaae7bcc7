# apply-wait-answers-for-recreated-tenant

`apply --wait` printed "enforced" for a pending version after its tenant was deleted and created again.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** A repeated keyed `apply` exited with 0 while 20 of 20 revoked packets were delivered.
- **Cause:** `apply` awaited the tenant that had the name at that time, and reported the answer for its own version.
- **Fix:** It also awaits the version that it committed or replayed. Before it reports "enforced", it checks that each tenant that it read still has its id.
- **Cost:** One more request for the version, and one for each tenant.
- **Test:** `TestApplyDoesNotReportTheEnforcementOfALaterTenant` got no error, with or without a key.

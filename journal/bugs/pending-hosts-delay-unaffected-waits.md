# pending-hosts-delay-unaffected-waits

A tenant's queue with versions that were pending on hundreds of hosts got late results for its other changes.

- **Status:** fixed
- **Found by:** an independent check of the fix of `pending-hosts-bypass-read-share`, which caused it.
- **Symptom:** Results took 2.8 to over 30 s instead of 0.1 s.
- **Cause:** That fix charged each pending host of each version at every poll, so the tenant's read share delayed all its queries.
- **Fix:** The work is gone instead of charged. A tenant's version is pending if its first unsatisfied host still is after the quorum's confirmation.
- **Cost:** A second query to the other replicas if those hosts turn out to have applied the version.
- **Test:** `TestTenantsQueryDoesNotListItsPendingHosts` failed without the fix.

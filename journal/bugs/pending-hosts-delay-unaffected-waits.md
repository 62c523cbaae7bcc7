# pending-hosts-delay-unaffected-waits

A tenant's versions that were pending on many hosts delayed the results of its other versions.

- **Status:** fixed
- **Found by:** an independent check of the API's fixes.
- **Symptom:** With 2,000 versions pending on 1,000 hosts, all 100 unaffected results of a `Queue` were late.
- **Cause:** The fix of `pending-hosts-bypass-read-share` charged each pending host of each version at every poll.
- **Fix:** A tenant's query stops at the first pending host of each version, and pays for that one. The slowest result then took 0.09 s.
- **Cost:** The other replicas are asked only about those hosts; acknowledgments of the rest arrive with their reports.
- **Test:** `TestTenantQueryPaysForOnePendingHostPerVersion` failed without the fix. It replaces a test that required the charge for the removed work.

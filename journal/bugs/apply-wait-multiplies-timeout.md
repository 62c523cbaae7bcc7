# apply-wait-multiplies-timeout

Without a quorum, `apply --wait` took one more timeout for each tenant. No release had this bug.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** `--wait=3s` of six tenants took 54 s.
- **Cause:** After the deadline, each further query had no wait, so only `--timeout` limited its retries.
- **Fix:** The first local answer ends the wait, and every query has a wait that limits its retries.
- **Cost:** Without a quorum, the pending switches of the later tenants are not listed.
- **Test:** `TestApplySendsNoFurtherQueryAfterItsWaitHasFailed` failed without the fix.

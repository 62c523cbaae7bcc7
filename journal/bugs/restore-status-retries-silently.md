# restore-status-retries-silently

`backup restore-status` printed "join the other replicas" only after its retries.

- **Status:** fixed
- **Found by:** an independent check of the fix for `incomplete-cluster-omits-unregistered-machine`.
- **Symptom:** No output for 69 s.
- **Cause:** The client retries a 503, and reported no attempt but the last.
- **Fix:** The command prints each distinct refusal at once, through `client.WithRetryObserver`. It still retries, because the documented
  procedure runs it directly after the other replicas start.
- **Cost:** One more function in the client's API.
- **Test:** `TestRestoreStatusPrintsARefusalOnceWhileItRetries` failed without the fix.

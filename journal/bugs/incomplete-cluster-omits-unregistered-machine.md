# incomplete-cluster-omits-unregistered-machine

Before the expected replicas had joined, `restore-status` omitted unregistered machines or hung.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** A clean report, or no response within 130 s.
- **Cause:** An incomplete cluster commits no verdict.
- **Fix:** The report answers 503 and names the missing replicas.
- **Cost:** No report until they have joined.
- **Test:** `TestRestoreReportAwaitsTheExpectedReplicas`, which failed without the fix.

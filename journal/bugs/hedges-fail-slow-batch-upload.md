# hedges-fail-slow-batch-upload

On a slow uplink, hedges failed a batch whose upload made progress.

- **Status:** fixed
- **Found by:** an independent check of the clients' fixes.
- **Symptom:** `client connection lost` and an unknown outcome, with three healthy replicas.
- **Cause:** The probe waited behind the body, so the replica looked stalled, and the hedged uploads then shared the link.
- **Fix:** A request with a large body is not probed while the server acknowledges its bytes.
- **Cost:** Such a request leaves a cut-off replica at least 200 ms later. It needs Linux.
- **Test:** `TestRequestIsNotHedgedDuringItsUpload`: it was hedged at once.

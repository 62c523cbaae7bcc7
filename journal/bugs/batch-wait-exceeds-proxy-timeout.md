# batch-wait-exceeds-proxy-timeout

`CommitBatch` lost its versions behind a proxy with a short timeout.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** 504 and an unknown outcome for a committed batch.
- **Cause:** The whole wait was sent in one request.
- **Fix:** The batch waits at most 1 s, and the wait continues with `POST /v1/enforcement`. A problem that ends it is returned as `WaitError`.
- **Cost:** None.
- **Test:** `TestBatchWaitOutlastsProxyTimeout`: the call failed.

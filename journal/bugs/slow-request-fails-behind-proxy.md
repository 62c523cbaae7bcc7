# slow-request-fails-behind-proxy

A request that outlasted a proxy's timeout failed in every attempt.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** Behind a timeout of 2.5 s, a write with `--wait` and syncs of 1.7 s got 504 until its own timeout. So did `host table` for 8,000 rules at 1 Mbit/s.
- **Cause:** Each retry of the write added its wait of 1 s to a new commit. A table query ends with its request, so each retry starts the upload again.
- **Fix:** After a 504, a write's retries omit the wait, which follows in its own requests. That suffices for syncs of 0.85 s, with which a commit takes 1.8 s, but not for syncs of 1.7 s (3.5 s). No fix was tried for the query: a request must not join an earlier one's query, whose table may predate an enforced version, so retries first need an identity that all replicas know.
- **Second fix:** The client gives all attempts of a switch query one random `Fabric-Query-Id`. A replica keeps such a query for 10 s after its last request, and a retry joins it. Each replica that the proxy selects starts one upload, which is safe because all begin after the call. After a 504 the client retries for the 4 minutes that a table may take. A write whose commit exceeds the proxy's timeout needs a longer timeout, which the manual says.
- **Cost:** After a 504, the whole wait starts at the commit's response.
- **Test:** `TestRetriedTableQueryContinuesTheUpload` and `TestSwitchQueryOutlastsTheRetryTimeoutBehindAProxy` cover the second fix. `TestWaitIsSeparatedFromItsCommitAfterAProxyTimeout`.

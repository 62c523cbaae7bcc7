# status-counts-one-page-of-hosts

`/v1/status` counted connected and pending hosts among the first 20,000 only.

- **Status:** fixed
- **Found by:** reading the code.
- **Symptom:** A region with a pending host whose name sorts late reported `pending_host_count` 0.
- **Cause:** The route counted one page of `/v1/hosts`.
- **Fix:** It uses the same pass over all hosts as the gauges.
- **Cost:** None. The route no longer asks the other replicas for applied versions, which it did not report.
- **Test:** `TestStatusCountsMoreHostsThanAPageHas`, added after the fix.

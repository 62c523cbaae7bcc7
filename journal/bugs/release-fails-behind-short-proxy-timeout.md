# release-fails-behind-short-proxy-timeout

Behind a proxy with a short timeout, one hung switch made `restore-status` and `release` fail.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools
- **Symptom:** Both retried until they failed with 504.
- **Cause:** Each request started its queries again, and needed 3 s.
- **Fix:** Every replica reads each switch's table in the background during the hold (`tableCollector`) and keeps it. A canceled
  request cancels no query, and a silent switch soon counts as not connected.
- **Cost:** As for `paused-switch-skips-release-check`.
- **Test:** `TestRetriesWithAShortTimeoutShareOneRestoreReport`, which timed out.

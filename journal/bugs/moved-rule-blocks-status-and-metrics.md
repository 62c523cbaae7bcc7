# moved-rule-blocks-status-and-metrics

One tenant's updates of a moved rule blocked `/metrics`, `/v1/status`, `/v1/hosts` and `/v1/pending`.

- **Status:** fixed
- **Found by:** an independent check of the core.
- **Symptom:** After 6,000 updates, a scrape had no answer within 150 s.
- **Cause:** `pendingIndex` reads the requirements of each new version. For each of these, `narrowEarlierVersions` scanned the same history again, for over 5 ms.
- **Fix:** One scan of the index shares a `NarrowingCache`, which holds the intervals in which a network did not change. That scrape now takes 0.1 s.
- **Cost:** 16 bytes for each such interval during a scan.
- **Test:** `TestReadsOfManyVersionsScanTheHistoryOnce` compares the results and the work with those of reads without the cache, as the index made them.
  `TestPendingIndexScansTheHistoryOfAMovedRuleOnce` fails if the index passes no cache: 561,537 allocations instead of 14,385.

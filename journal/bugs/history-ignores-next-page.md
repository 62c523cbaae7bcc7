# history-ignores-next-page

`history --limit N` returned fewer versions without saying so.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** 21 of 31 versions.
- **Cause:** `ListHistory` dropped `next`, and a page ends at 20,000 operations.
- **Fix:** It follows `next` up to the limit, in both directions.
- **Cost:** None.
- **Test:** `TestListHistoryFollowsPagesUpToTheLimit`: only the first page.

# expired-imported-entries-count-against-limit

After a move, expired entries counted against `concurrent_connections`.

- **Status:** fixed
- **Found by:** an independent check of guest traffic.
- **Symptom:** With 200 live entries and a limit of 400, as few as 0 of 200 new flows were admitted.
- **Cause:** Imported entries were listed in order of arrival, and reclaiming stops at the first live entry.
- **Fix:** An import marks a list that it leaves out of order. Reclaiming sorts such a list first.
- **Cost:** One sort of a port's entries after an import, at most once a second, and only at a limit.
- **Test:** `TestExpiredImportedEntriesDoNotCountAgainstLimit` (the first flow was refused).

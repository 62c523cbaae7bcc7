# restore-status-trusts-lagging-table

`restore-status` omitted a revived rule that only a lagging switch still held.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** The release put a deleted tenant's rule back in force without a `+ rule` line.
- **Cause:** Any table with the network counted as proof that it had only moved, however old the table was.
- **Fix:** If a host would regain a network, and its table is later than that of every holder, all rules of the network count as added.
- **Cost:** The unchanged rules of a network that has only moved are listed too, if its present hosts have an earlier version than its former host.
- **Test:** `TestRestoreReportsARuleThatOnlyALaggingSwitchHolds`, which listed no rule without the fix.

# history-reads-bypass-read-share

A tenant's reads of a history entry with 4,000 tenants were charged 1% of their work.

- **Status:** fixed
- **Found by:** an independent check of the API and its clients.
- **Symptom:** Four connections kept two cores of a replica busy, and none was refused.
- **Cause:** A read was charged by its entries, although it decodes the whole record.
- **Fix:** `ListHistory` reports the work of its scan, which lists and watches are charged.
- **Cost:** Such reads count against the read share of a tenant that did not make the record large.
- **Test:** `TestHistoryReadIsChargedForTheWholeRecord` failed without the fix.

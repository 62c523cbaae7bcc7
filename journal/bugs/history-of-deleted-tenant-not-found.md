# history-of-deleted-tenant-not-found

The history of a deleted tenant answered 404 once the scan needed several steps.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** 404, although the unfiltered history had its entries. The page after the last entry failed in the same way.
- **Cause:** The last step found no entry, and its error discarded those of the earlier steps.
- **Fix:** That error ends the list if the page has an entry, or continues after one.
- **Cost:** None.
- **Test:** `TestHistoryOfADeletedTenantIsCompleteInAnyNumberOfSteps` got 404.

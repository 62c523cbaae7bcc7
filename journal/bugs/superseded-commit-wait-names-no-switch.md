# superseded-commit-wait-names-no-switch

A transaction's wait that a supersession ended answered `enforced: false` with an empty `pending`.

- **Status:** fixed
- **Found by:** an independent check of the API and its clients.
- **Symptom:** A caller that tests only the list took a discarded version for enforced.
- **Cause:** The error that had emptied the list was dropped, to keep the version.
- **Fix:** The list has the item `no_quorum`, as other local answers do.
- **Cost:** None.
- **Test:** `TestSupersessionEndsAnOpenWait` failed without the fix.

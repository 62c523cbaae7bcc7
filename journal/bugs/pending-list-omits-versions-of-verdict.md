# pending-list-omits-versions-of-verdict

`/v1/pending` omitted a revocation that only an `unregistered`, `diverged` or `duplicate` machine kept pending.

- **Status:** fixed
- **Found by:** an independent check of the clients and alerts.
- **Symptom:** The list had only the version at which the machine was found.
- **Cause:** `ListPendingChanges` added one version for each verdict.
- **Fix:** `pendingIndex` also lists the retained versions that a verdict keeps pending. In a first fix the verdict's version stood for all earlier ones,
  so the list did not have the oldest.
- **Cost:** While a verdict exists, a list reads each history entry once, until it has 100 versions. Those can all be from the start of the history.
- **Test:** `TestDivergedSwitchKeepsItsTableAndEveryVersionPending` lacked the version without the fix.
  `TestVerdictKeepsEarlierVersionsListedAndItsAgeAfterARestart` lacked the earlier versions with the first one.

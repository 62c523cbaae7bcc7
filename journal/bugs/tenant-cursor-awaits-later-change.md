# tenant-cursor-awaits-later-change

A tenant's wait with `cursor` awaited hosts because of changes after the cursor.

- **Status:** fixed
- **Found by:** an independent check of enforcement.
- **Symptom:** A stopped host that had every change up to the cursor was pending.
- **Cause:** A network that changed later was required at the version of the cursor, which had not affected it.
- **Fix:** `narrowEarlierVersions` lowers each such version to the network's last change at or below it. It scans the history
  backwards until an entry has expired or 4 ms of work are used, about 200,000 versions of other tenants. What it cannot rule out
  stays required.
- **Cost:** That scan, which is charged to the tenant.
- **Test:** `TestLaterChangesDoNotAlterTheRequirementsOfACursor` got additional requirements.

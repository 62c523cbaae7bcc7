# moved-rule-awaits-unrelated-host

A change to a moved rule awaited a stopped host that had all changes up to the move.

- **Status:** fixed
- **Found by:** an independent check of enforcement.
- **Symptom:** The revocation stayed pending after another network of the tenant had changed.
- **Cause:** That of [tenant-cursor-awaits-later-change](tenant-cursor-awaits-later-change.md), in a stored scope.
- **Fix:** The same. A rule that is deleted and then created in another network is a new rule with a new id: its deletion does not
  await the former network, because the first deletion is pending there itself.
- **Cost:** The same.
- **Test:** `TestMovedRuleDoesNotAwaitChangesAfterTheMove` required the version of the move of the unrelated host.

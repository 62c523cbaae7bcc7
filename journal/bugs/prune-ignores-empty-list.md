# prune-ignores-empty-list

`apply --prune` kept the last rule or peering when its list was left without a value.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** `no changes` and `enforced`, while packets were delivered.
- **Cause:** An empty value was read like an explicit `null`, as an absent list.
- **Fix:** An empty value of a resource list is an error with file and line.
- **Cost:** A file with a bare `ports:` must write `[]` or drop the line. `TestPruneDeletesOnlyFromDeclaredLists` now uses `ports: null`.
- **Test:** `TestListWithoutValueIsAnError`: no error.

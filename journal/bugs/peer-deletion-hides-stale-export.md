# peer-deletion-hides-stale-export

A stale export recreated a deleted tenant if its version was a peer's archived `network_delete`.

- **Status:** fixed
- **Found by:** an independent check of the clients' fixes.
- **Symptom:** Exit code 0 instead of 412, with a peering that the other tenant had ended.
- **Cause:** The planner took an entry with all its operations for complete, but the archive had dropped the deleted tenant's part.
- **Fix:** One rule replaces the checks of that entry. Any record of the absent tenant's name at or after the exported version refuses the file, unless the history reaches back to that tenant's creation and shows that it never had the version.
- **Cost:** An apply that creates a tenant from an export reads the history after its version. A renamed or foreign export needs `--force` if the archive has a later deletion of that name.
- **Test:** `TestArchivedDeletionStillRefusesStaleExport`, with a simulated archive: the tenant was created. `TestRenamedExportReplacesDeletedCopy` guards the exception.

# deleted-runtime-directory-loses-connections

The connection file was not written again after its directory was deleted.

- **Status:** partly fixed
- **Remains:** If `/run/fabric-switch` is deleted while the packaged unit runs, its next restart loses the connections.
- **Found by:** an independent check of the operator's tools.
- **Symptom:** `connection_file` failed, and the next restart lost all connections.
- **Cause:** The retry did not create the directory.
- **Fix:** It does, and refuses a directory that another user has created meanwhile. What remains: `/run` is read-only for the packaged
  unit, so there the check fails until the restart.
- **Cost:** None.
- **Test:** `TestDeletedDirectoryIsRecreated` (the directory never returned).

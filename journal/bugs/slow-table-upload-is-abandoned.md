# slow-table-upload-is-abandoned

`restore-status` gave up on a table although its upload made progress.

- **Status:** fixed
- **Found by:** an independent check of the code, then reproduced.
- **Symptom:** The switch was listed with an error.
- **Cause:** A query ended after 30 s, after 15 s through another replica, and after 3 s for an unregistered machine.
- **Fix:** A query for a table lasts while bytes arrive, for up to 4 minutes. A replica that forwards one sends keepalives, which earlier releases
  decode as part of the response. The bound is deliberate: one switch must not prevent a release, and beyond it the report names the error.
- **Cost:** A report and a release wait for the slowest upload.
- **Test:** `TestTableQueryOutlastsASlowUploadToAnotherReplica` and `TestTableQueryOutlastsASlowUploadOfAnUnregisteredMachine`, which failed without the fix.

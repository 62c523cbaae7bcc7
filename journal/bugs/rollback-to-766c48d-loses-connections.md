# rollback-to-766c48d-loses-connections

A host that is rolled back to release 0.1.0 loses its tracked connections.

- **Status:** closed, because running 0.1.0 is unsupported
- **Found by:** an independent check of upgrades.
- **Symptom:** Data of established connections no longer arrives. New connections work, and a rollback to a later release keeps all.
- **Cause:** The switch converts the connection file to format 2, and 0.1.0 resets such a file.
- **Fix:** None. A host can be rolled back only to 0.3.0, which reads format 2.
- **Test:** None.

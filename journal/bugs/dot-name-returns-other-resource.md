# dot-name-returns-other-resource

A get of the name `.` or `..` returned a resource that does not exist.

- **Status:** fixed
- **Found by:** an independent check of public bug reports and library contracts.
- **Symptom:** A port with the tenant's name and id.
- **Cause:** The server redirected to the cleaned path, and the client followed.
- **Fix:** The client refuses an empty name, `.` and `..`, and follows only a redirect that keeps the method, path and query.
- **Cost:** None.
- **Test:** `TestNameNeverSelectsAnotherRoute`: no error.

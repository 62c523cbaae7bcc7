# enroll-leaves-files-owned-by-root

`fabric-switch enroll` as root left credentials that the service could not read.

- **Status:** fixed
- **Found by:** an independent check of the package under systemd.
- **Symptom:** The restarted switch never synchronized.
- **Cause:** systemd changes owners only if the top directory has another one.
- **Fix:** As root, `enroll` gives the credentials to the owner of `/var/lib/fabric-switch` or, elsewhere, of the credentials directory. The
  state directory is untouched.
- **Cost:** None.
- **Test:** `TestServiceFiles` (root owned the files).

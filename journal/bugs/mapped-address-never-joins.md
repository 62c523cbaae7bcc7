# mapped-address-never-joins

`join --address ::ffff:127.0.1.2` succeeded, and the replica then exited as no member.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** `run` exited with status 3.
- **Cause:** The member was registered with the mapped address, and announced itself with the plain one.
- **Fix:** New settings refuse an IPv4-mapped address. Stored ones still open.
- **Cost:** None.
- **Test:** `TestDataDirectoryErrors` failed without the fix.

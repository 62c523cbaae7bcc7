# hung-leader-disk-stalls-removal

A leader whose own disk hung did not answer an unsafe removal. No release had this bug.

- **Status:** fixed
- **Found by:** an independent check of the fix for `fixed-timeouts-abort-slow-commits`.
- **Symptom:** `fabricctl` reported an unknown outcome after 15 s instead of the 409.
- **Cause:** The age of the active write extended the timeout faster than time passed.
- **Fix:** That write counts only until it has taken 4 s more than twice the last one.
- **Cost:** The first removal after writes became slower than 4 s can be refused.
- **Test:** `TestHungLocalDiskExtendsNoTimeout` failed without the fix.

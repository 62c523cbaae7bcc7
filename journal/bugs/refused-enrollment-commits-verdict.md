# refused-enrollment-commits-verdict

During a restore's hold, a join token for another host could make a machine count as unregistered.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** The enrollment got 403, but the verdict stayed. The request needed that machine's former key.
- **Cause:** `PrepareEnrollment` ran before the command, which alone checked the token's host.
- **Fix:** `enrollHost` runs it only if the token passes the same check.
- **Cost:** None.
- **Test:** `TestJoinTokenOfAnotherHostCommitsNoVerdict`.

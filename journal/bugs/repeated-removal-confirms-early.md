# repeated-removal-confirms-early

The retry of a removal could confirm it before the remaining voters had stored its commit.

- **Status:** fixed
- **Found by:** reading the code for `fixed-timeouts-abort-slow-commits`.
- **Symptom:** Not seen on the real programs. After a crash, the remaining voters could need the vote of the erased replica.
- **Cause:** The client takes a 404 after an unknown outcome for success, and the 404 waited for no disk.
- **Fix:** It waits for the same condition as a successful removal.
- **Cost:** One call to each voter.
- **Test:** `TestRepeatedRemovalAwaitsTheStoredCommit` failed without the fix.

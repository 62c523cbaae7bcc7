# error-states-two-outcomes

One error of `replica remove` said both "had no effect" and "may have been committed".

- **Status:** fixed
- **Found by:** an independent check of the core.
- **Symptom:** The first phrase was about the last attempt and the second about an earlier one. `IsOutcomeUnknown` was correct.
- **Cause:** The Go client joined the two without naming the attempts, for every write.
- **Fix:** The error names them.
- **Cost:** None.
- **Test:** `TestErrorDistinguishesTheLastAttemptFromAnEarlierOne` failed without the fix.

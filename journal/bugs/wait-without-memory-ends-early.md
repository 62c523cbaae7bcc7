# wait-without-memory-ends-early

A wait whose requirements exceeded its memory pool was answered as pending before its timeout.

- **Status:** fixed
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** `POST /v1/enforcement` and `POST /v1/batches` returned at once, as if `wait` had passed.
- **Cause:** The wait freed its requirements by finishing their versions.
- **Fix:** Those versions are read again after 250 ms, and then at intervals of up to 1 s, until they are enforced or the wait ends.
- **Cost:** Such a wait sees the enforcement up to 1 s late, and its tenant is charged for each read.
- **Test:** `TestQueryWithoutMemoryWaitsUntilEnforcementOrTimeout` failed without the fix.
  `TestQueryWithoutMemoryAnswersBeforeItReadsMoreRequirements` relied on the early answer, and now makes the same assertions for a query
  without a wait.
  An independent check found that both passed if only such a query freed its requirements. The second test now covers a wait too.
  An independent check found it still weaker than the original: it passed if a wait reset its count without finishing the versions. It now
  requires a wait's first result after the first read, and fails with that mutation.

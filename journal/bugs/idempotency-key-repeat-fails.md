# idempotency-key-repeat-fails

A repeated `network update` or `port set-limits` with `--idempotency-key` failed with 422.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** A definite failure for a committed change.
- **Cause:** The request held the version and the other fields that the command had just read, so the first commit changed the second request.
- **Fix:** At feature level 3 these commands and `tenant set-quota` read nothing and send `update_fields`. The client cannot rebuild the first request, because the history has no values.
- **Cost:** Below level 3 the repetition still fails, with a message that the first invocation may have been committed.
- **Test:** `TestRepeatedUpdateReturnsItsFirstResult`: the repetition failed.

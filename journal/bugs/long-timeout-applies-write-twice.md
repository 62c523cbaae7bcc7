# long-timeout-applies-write-twice

With a timeout above the retention of idempotency keys, a write was applied twice.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** A retry after 15 minutes restored a revoked rule.
- **Cause:** Retries were bounded only by `RetryTimeout`.
- **Fix:** No attempt starts, and no body is completed, more than 100 s after the first attempt that may have taken effect; keys are kept for at least 120 s. Wall-clock time counts too, for a suspended machine. Refused attempts do not start that time.
- **Cost:** Such a write ends with an unknown outcome before a longer timeout.
- **Test:** `TestWriteIsNotRepeatedAfterItsKeyCanHaveExpired`: the late retry succeeded.

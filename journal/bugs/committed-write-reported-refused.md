# committed-write-reported-refused

Behind an HTTP/1.1 proxy, a committed write was reported as having had no effect.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** `IsOutcomeUnknown` was false for a committed allow rule.
- **Cause:** net/http repeats a keyed request by itself when a reused connection closes, and the client saw only the refusal of the copy.
- **Fix:** An attempt that gets another connection after it has written its headers has an unknown outcome.
- **Cost:** None.
- **Test:** `TestWriteThatTheTransportRepeatsHasUnknownOutcome`: the outcome was known.

# relay-drops-malformed-parameters

A relay forwarded a request without its malformed query parameters, so a dry run was committed.

- **Status:** fixed before its release
- **Found by:** an independent check of the relays.
- **Symptom:** `POST /v1/transactions?dry_run=true;wait=2s` got 400 from a voter, and a version from a relay. A malformed filter was dropped likewise.
- **Cause:** `httputil.ReverseProxy` removes the parameters that it cannot parse before it calls `Rewrite`.
- **Fix:** The relay forwards the query as it received it.
- **Cost:** None.
- **Test:** `TestRelayKeepsAMalformedQueryThatTheVoterMustReject` got `{"version":2}`.

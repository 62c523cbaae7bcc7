# unexpected-body-is-ignored

Routes without a body ignored one.

- **Status:** fixed
- **Found by:** an independent check of the core.
- **Symptom:** `DELETE /v1/replicas/NAME` with `{"dry_run": true}` removed the replica.
- **Cause:** Their handlers never read the body.
- **Fix:** They accept only an empty body or an object without fields.
- **Cost:** None.
- **Test:** `TestRouteWithoutABodyRefusesUnknownFields` got 200.

# token-expiry-breaks-token-list

One token that expires in the year 10000 in UTC made the token list answer 500.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** `GET /v1/tokens` failed until the token was deleted.
- **Cause:** The expiry is stored in UTC, and JSON cannot encode that year.
- **Fix:** Such a time is refused before the proposal, and a stored one is clamped when it is listed. So is one before the year 0.
- **Cost:** None.
- **Test:** `TestTokenExpiryMustBeAValidTimeInUTC` failed.

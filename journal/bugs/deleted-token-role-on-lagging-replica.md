# deleted-token-role-on-lagging-replica

A lagging replica served a deleted token's role if a new token had the same secret.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** A read-only token downloaded a backup and the token list.
- **Cause:** The request kept the actor from the stale state. Later checks only asked whether the secret was valid.
- **Fix:** `updateActor` admits the request again as the token that the quorum confirms. All later checks, also those of waits,
  watches and backups, look up the token by id.
- **Cost:** None.
- **Test:** `TestReusedSecretDoesNotKeepTheDeletedTokensRole` got 200 twice. In `TestStreamsEndWhenTheirSecretIsReused` the wait
  never ended.

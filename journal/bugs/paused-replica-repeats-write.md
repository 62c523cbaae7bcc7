# paused-replica-repeats-write

A follower that resumed after 15 minutes committed a confirmed write a second time.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** A revoked rule returned, and no client saw an error.
- **Cause:** The abandoned first attempt waited in the paused process's socket until its idempotency key had expired.
- **Fix:** After a stall of 15 s, by its own clock or its peers', a replica refuses keyed writes and membership changes on
  connections from before it, and closes them. For a stall after that check, a keyed command carries the key sequence that its
  proposer had applied. From feature level 3, `Apply` refuses it once 100,000 further keys exist. A check by the command's time
  was rejected, because a clock that steps back would block all writes.
- **Cost:** One 503 per older connection after a stall. A keyed write takes the state lock once more.
- **Test:** `TestKeyedWriteOnAConnectionFromBeforeAStallIsRefused` got 200, and `TestCommandThatMayHaveOutlivedItsKeyIsRefused`
  saw the command applied.

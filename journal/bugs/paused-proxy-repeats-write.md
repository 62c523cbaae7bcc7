# paused-proxy-repeats-write

A proxy that resumed after 15 minutes made a confirmed write commit a second time.

- **Status:** limit
- **Found by:** an independent check of the latest fixes.
- **Symptom:** Six revoked rules returned.
- **Cause:** The abandoned first attempt reached a current replica after its idempotency key had expired. No request stated its
  age.
- **Fix:** The Go client repeats the key sequence of its latest response in each attempt, and a replica refuses a keyed write that
  is 50,000 keys behind. A client's first request has the value 0. A first version exempted it, which left most `fabricctl` writes unprotected.
  A second exempted `DisableRetry`. Such a client now repeats that one refusal, which had no effect.
- **Cost:** The first write of a client that is new, or was idle for 50,000 keys, is sent twice. Each request of the Go client takes the state
  lock once more.
- **Test:** `TestClientSendsTheLatestKeySequenceWithEachAttempt` found no sequence, also with `DisableRetry`.
  `TestRequestFromBeforeTheRetainedKeysIsRefused` covers the refusal and shows what remains.
- **Remains:** A TLS-terminating proxy that holds a write until its key expires can commit it again, if the write lacks `Fabric-Key-Sequence`, as those of older and third-party clients do.

## Why the rest has no fix

A TLS-terminating proxy opens a new connection for the held request. The replica then receives the same bytes at the same time as from a client
that sends a new write with an expired key, which it must commit. It can tell them apart only if the request states its age, or if it keeps every
key for good. Requiring the header would refuse every write of existing clients. Keeping keys takes unbounded memory: 2.5 GB a day at 300 writes
a second and 96 bytes a key. Any finite retention only lengthens the pause that is needed.

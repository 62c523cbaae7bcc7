# stalled-handshake-delays-removal

While a replica hung for the second time, the refusal of an unsafe removal outlasted the client's first attempt.

- **Status:** fixed
- **Found by:** an independent check of the fix for `stalled-handshake-delays-status`.
- **Symptom:** The 409 came after 10.9 s, with "may have been committed by an earlier attempt".
- **Cause:** The TLS handshake that had waited for the end of the first pause extended the check of the disks.
- **Fix:** `WithCallTimeout` ignores the handshake of a peer that has been silent for 2 s. The plain 409 came after 4.9 s.
- **Cost:** A slow link's handshake counts there only once the peer's stream is connected. A refusal that takes over 5 s, as it can under
  load, still gets the addition, because the client has no answer to its first attempt.
- **Test:** `TestHandshakeOfASilentPeerExtendsNoSharedTimeout` failed without the fix.

# slow-peer-dial-never-completes

A replica never rejoined if a DNS lookup and a round trip together took more than 1 s.

- **Status:** fixed
- **Found by:** a search for the cause of `no-connection-at-long-round-trip` in consensus.
- **Symptom:** At a round trip of 1.2 s, a restarted replica of a8ef4fa knew no leader after 40 s. It now does after 6 s.
- **Cause:** A dial had 1 s, unacknowledged data 1.5 s, and an exchange of evidence 3 s with its dial.
- **Fix:** An expired dial starts one background dial of up to 30 s. Each successful dial records its lookup time and the kernel's
  round trip, and those timeouts add twice what they cover of both. Doubling them at each expiry would have delayed the
  reconnection after a partition. The 5 s of a TLS handshake stay fixed, because they bound unauthenticated connections.
- **Cost:** One more socket per unreachable address. The first call to a slow address still fails, and the peer logs the measurement
  as a failed connection. One slow peer lengthens the timeout of every exchange of evidence.
- **Test:** `TestSlowLookupPreventsNeitherStreamsNorCalls`, in which no call succeeded within 60 s without the fix. The long round
  trip was checked only once, on real processes behind a delaying relay.

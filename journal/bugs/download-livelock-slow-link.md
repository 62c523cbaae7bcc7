# download-livelock-slow-link

A large delta never completed below about 130 kbit/s.

- **Status:** fixed
- **Found by:** an independent check of enforcement
- **Symptom:** The switch changed replicas every two seconds, and restarted the download.
- **Cause:** Progress was counted per TLS record.
- **Fix:** The switch reads the kernel's statistics before it dials another replica. A discarded transfer doubles that timeout, up
  to 4 s. The replica counts acknowledged bytes, and a redirect waits for a transfer.
- **Cost:** A replica that stalls between two chunks is left after 1 s, even with a standby.
- **Test:** `TestSlowResyncIsDownloadedOnceFromOneReplica`, whose connection now delivers whole records, saw 10 Hellos.
  `TestRedirectDiscardsNoTransfer` saw two.

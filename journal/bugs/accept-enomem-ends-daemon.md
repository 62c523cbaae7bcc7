# accept-enomem-ends-daemon

One ENOMEM from `accept4` ended a replica or a switch.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** Exit status 1.
- **Cause:** `net/http` retries only errors that count as temporary.
- **Fix:** The API and monitoring listeners report every error but `net.ErrClosed` as temporary.
- **Cost:** None.
- **Test:** `TestServeRetriesFailedAccept` (`Serve` returned the error).

# release-refused-after-reenrollment

After the documented repair of an unregistered host, the release was refused.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools
- **Symptom:** The port was reported as moved from its host to the same host, which was listed twice.
- **Cause:** Bindings were compared by host id, and a held session ended no verdict.
- **Fix:** They are compared by address. Any registered switch that has answered from the address since the verdict ends it.
- **Cost:** None.
- **Test:** `TestEnrollingAgainAndRepeatingTheMoveEndsTheWarnings`, which got the port.

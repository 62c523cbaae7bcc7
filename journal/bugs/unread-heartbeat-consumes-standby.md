# unread-heartbeat-consumes-standby

Under overload, a switch sent a Hello on its standby although its replica's heartbeat had arrived, and then needed a handshake for a new standby.

- **Status:** fixed
- **Found by:** `TestOverloadCausesNoElectionOrResyncAndEndsWithTheLoad`, which failed in 5 of 24 runs.
- **Symptom:** Every such hedge that was inspected came 100 to 117 ms after the stream's last message.
- **Cause:** A stall report directly followed a delta. The requested heartbeat then arrived within the 20 ms in which `pollTransfer` attributes received bytes to
  the previous message, and was not read within 100 ms.
- **Fix:** The request waits until 40 ms after the last message.
- **Cost:** A failover takes up to 40 ms longer if the switch reads a message just before the report. A silent replica has sent none for at least 100 ms by then.
- **Test:** The same one, which then had no hedge in 40 runs.

# join-replaces-slow-replica

`join` could replace a running replica that needed over 800 ms for a call.

- **Status:** fixed
- **Found by:** an independent check of the code, by reading.
- **Symptom:** The request succeeded instead of answering 409.
- **Cause:** The status call had a fixed timeout, and was the only sign of life.
- **Fix:** The timeout adds the address's measured latency, also in `GET /v1/status`. A message that arrives during the call counts too.
- **Cost:** The status takes longer at long round trips.
- **Test:** `TestJoinRefusesNameOfReplicaThatIsTooBusyForAHandshake`. Long round trips were not run.

# slow-upload-is-abandoned

An upload that made progress was abandoned after 5 s.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** `no response within 5s` while sending at the link's rate.
- **Cause:** Progress was counted when the transport read the body, up to 512 KiB at once and ahead of the network.
- **Fix:** The transport gets 16 KiB at a time. On Linux, TCP acknowledgments of the body's bytes count as progress, and those of later requests do not. Where progress is hidden, each timeout of a large body doubles the next.
- **Cost:** Two system calls for each 16 KiB of a large body.
- **Test:** `TestSlowUploadIsNotAbandoned`: both cases timed out. `TestUploadMonitorCountsOnlyAcknowledgmentsOfItsBody` covers the new code.

# unknown-source-queue-reorders-frames

A frame that waited in a worker's queue for unknown ports was delivered after later frames of its port.

- **Status:** fixed
- **Found by:** a lab schedule (seed 101 of a scripted campaign), at a load average of 70 on 8 cores.
- **Symptom:** `fail_static` before any fault: one packet of a new canary was missing between two deliveries.
- **Cause:** A batch queues its frames while a new table waits. (1) A frame that preceded its port went to the shared queue. The next batch
  forwarded newer frames first, and then that one, without the port's send limit. (2) Consecutive tunnel frames of one port went to the queue
  of the first, so one for an unknown destination took allowed frames there too.
- **Fix:** (1) Such a frame is dropped as `unknown_port`. The table at its arrival did not allow it, and an idle worker drops it too.
  (2) A run of frames for the shared queue ends at the first one with a known source.
- **Evidence:** A scripted worker delivered 2, 1, 3, which `judgeCanary` reports as one missing packet. The schedule did not log its
  deliveries, so this is a sufficient cause, and not a proven one. It was not reproduced with separate processes.
- **Cost:** Up to two more table lookups for each frame of an unknown port. Not measured.
- **Test:** `TestFrameThatPrecedesItsPortIsNotDeliveredOutOfOrder` (2, 1, 3), `TestFrameForAnUnknownPortDoesNotReorderItsSendersOtherFrames` (2, 1).

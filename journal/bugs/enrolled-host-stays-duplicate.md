# enrolled-host-stays-duplicate

A host was reported as `duplicate` again just after it had been erased and enrolled anew.

- **Status:** fixed
- **Found by:** the random schedule with seed 106230, one of 2,000.
- **Symptom:** The original and its clone were erased, and the host enrolled 0.1 s later. Its new process was accused at its first Hello.
- **Cause:** Inferred; the logs do not name the accusing stream. Admission set a stream's `contactVersion` to the replica's version, although the Hello can be
  older. If it was admitted after the enrollment and then reset, the new installation looked like a copy of a process that ran after the enrollment.
  The probe before a verdict had the same mistake: it took any message for the answer, also a heartbeat request that was as old as the Hello.
- **Fix:** A switch whose table precedes its host's last enrollment must answer a probe before it is admitted, and only a diagnostic response is an answer.
  Rejected by reasoning: raising `contactVersion` only at an acknowledgment would miss an original that has applied its resync and was then cut off.
  A running copy could likewise confirm a Hello from before its enrollment. It now waits for an `enroll` in progress, and reconnects instead of answering.
- **Cost:** One round trip in the first stream after an enrollment.
- **Test:** `TestHelloThatIsDelayedPastAnEnrollmentProvesNoCopy` and `TestDelayedHelloFromBeforeAReinstallationIsNoClone` got the verdict without the fix.
  `TestCopyIsDetectedBeforeTheOriginalAcknowledgesItsEnrollment` guards the detection. In `TestCopyAnswersNoProbeForItsHelloAfterAnEnrollment` the copy answered.

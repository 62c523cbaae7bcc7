# memory-clone-is-never-detected

A clone of a switch's memory went undetected although both processes reached replicas.

- **Status:** fixed
- **Found by:** a review of the claim that such a clone always looks like the original.
- **Symptom:** Both processes had streams, either acknowledged for the host, and it was never `duplicate`.
- **Cause:** Detection compared only the random process id, which the two share.
- **Fix:** A switch numbers its answers to process probes. An answer that was requested after another had arrived, and has no
  higher number, proves two processes. A replica probes a process that replaces its own unclosed stream, or that has had streams
  to two replicas for 5 s. The Hello has no number: it is built before the handshake, so a delayed one would accuse a single process.
  An original that never dials is `exact-clone-acknowledges-for-original`.
- **Cost:** One field in the stream protocol, and one probe after such a reconnection. Switches of earlier releases send no number.
  A host that resumes from an older memory image can become `duplicate`.
- **Test:** `TestMemoryClonesOnTwoReplicasKeepTheHostPending`, which timed out, and `TestMemoryClonesThatReplaceEachOtherAreDetected`,
  whose first form got no probe. Both use scripted switches. `TestProcessThatReplacesItsOwnStreamIsNoMemoryClone` and
  `TestOnlyARepeatedSequenceNumberProvesAMemoryClone` guard against false verdicts.

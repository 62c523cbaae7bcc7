# host-reports-block-raft-stream

With 400 hosts, a link that lost large packets also stopped small writes.

- **Status:** fixed
- **Found by:** an independent check of the core.
- **Symptom:** Writes stopped about 2 s after the fault, until its repair.
- **Cause:** Enforcement reports share the priority stream with heartbeats and votes. One that exceeded a packet blocked them.
- **Fix:** After its handshake, the priority stream sends TCP segments of at most 1,200 bytes, with `MSG_EOR`. `TCP_MAXSEG` was not used: it would also
  let the handshake pass, so a peer that no call can reach would look responsive.
- **Cost:** One system call per 1,200 bytes on that stream, which was not measured. A link must carry packets of 1,280 bytes.
- **Test:** `TestPriorityStreamUsesSmallSegments` failed without the fix.

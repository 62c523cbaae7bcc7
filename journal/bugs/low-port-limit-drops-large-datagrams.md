# low-port-limit-drops-large-datagrams

A large fragmented datagram never passes a low port limit, even if the port is idle.

- **Status:** open
- **Remains:** A datagram whose fragments are sent together and take over about 100 ms of a port's limit, such as 13,000 bytes at 1 Mbit/s, never arrives whole. The dropped fragments are counted.
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** With 1 Mbit/s on the sender or the receiver, 12,000 bytes pass and 13,000 do not.
- **Cause:** Each fragment is shaped by itself. The burst covers 50 ms, and a frame waits for at most another 50 ms.
- **Options rejected:** By reasoning; none was built. Passing the later fragments at once exceeds the promised burst, and queuing them exceeds
  the promised delay: 64 KiB take over 0.5 s at 1 Mbit/s. Both need state for each datagram, because a guest chooses its fragment headers.
- **Test:** `TestKnownBugIdleLimitedPortDropsLargeDatagram`, an expected failure.

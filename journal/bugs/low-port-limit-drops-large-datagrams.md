# low-port-limit-drops-large-datagrams

A large fragmented datagram never passed a low port limit, even if the port was idle.

- **Status:** fixed
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** With 1 Mbit/s on the sender or the receiver, 12,000 bytes pass and 13,000 do not.
- **Cause:** Each fragment is shaped by itself. The burst covers 50 ms, and a frame waits for at most another 50 ms.
- **Fix:** Each queue remembers the last datagram whose first fragment passed. Its other fragments wait for the rate without the 50 ms bound.
  A guest chooses its fragment headers, so that covers at most 72 KiB in 128 frames. The rate and the burst are unchanged.
- **Cost:** Such a datagram occupies the port for its whole duration, 0.5 s for 64 KiB at 1 Mbit/s, and frames behind it are dropped after 50 ms.
  Of datagrams that are interleaved beyond the rate, only the last is completed. A limited port parses each header once more.
  The datagram is dropped if other tenants use the rate ([peer-datagram-starves-limited-port](peer-datagram-starves-limited-port.md)).
- **Test:** `TestLargeDatagramPassesAtTheRateOfTheLimit` (9 of 47 fragments arrived), `TestRepeatedFragmentsDoNotWaitWithoutBound`.
  On the programs, 65,000 bytes pass a limit of 1 Mbit/s in either direction.

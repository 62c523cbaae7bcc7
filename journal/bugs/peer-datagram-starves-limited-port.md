# peer-datagram-starves-limited-port

One tenant's large datagrams made a port below its limit drop another tenant's frames.

- **Status:** fixed
- **Found by:** an independent check of the fix of [low-port-limit-drops-large-datagrams](low-port-limit-drops-large-datagrams.md), which caused it.
- **Symptom:** A peered tenant sent one datagram of 65,000 bytes a second to a port of 1 Mbit/s. Of 250 small datagrams of the port's own tenant,
  151 to 184 arrived, and 23 to 33 with ten large ones a second.
- **Cause:** The tenants' queues of a port share a limiter and become due together. The queue with the fragments had frames for 0.5 s and took
  most turns, so the frames of the other exceeded 50 ms.
- **Fix:** A fragment that waits beyond 50 ms is due 5 ms later than other frames, so it uses only the rate that they leave unused. It is dropped
  once they have used 50 ms of the rate ahead of it, because it would otherwise block its queue for as long as another tenant saturates the port.
- **Cost:** Such a datagram and the frames behind it arrive up to 5 ms later. It is lost if another tenant saturates the port even briefly: in an
  independent check, bursts at 5% of a limit of 1 Mbit/s dropped 5 of 6 large datagrams. As before,
  tenants get no equal shares of the rate of a port whose limit is exceeded.
- **Test:** `TestLargeDatagramDropsNoFramesOfAnotherTenant` (29 of 50 arrived), `TestDatagramDoesNotBlockItsQueueWhileAnotherTenantUsesTheRate`.
  On the programs, 248 to 250 of 250 arrive at both rates, and all large datagrams at the lower one. Before the regression, 246 to 249 arrived at that rate.

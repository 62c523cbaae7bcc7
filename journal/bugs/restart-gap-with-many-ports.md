# restart-gap-with-many-ports

A restart interrupted forwarding for seconds on a host with many ports, and the idle switch used much CPU time.

- **Status:** fixed
- **Found by:** an independent check of other systems' bug reports.
- **Symptom:** With 1,000 ports, the gap was 4.6 s, and the idle switch used 15% of a core.
- **Cause:** The switch configured every device again, with about 15 netlink requests and one nftables transaction each, before it forwarded. It also listed all devices twice a second.
- **Fix:** It attaches to its own devices, adds them to the host filter in batches, forwards, and configures them afterwards. The periodic
  listing takes at most 1% of a core, and notifications still cause one at once.
  With 1,000 ports the gap was then still 2.25 s, and the switch used 10% of a core for ten seconds after its guests' devices were added. The second fix:

  | Phase, ms | Before | After | Change |
  | --- | --- | --- | --- |
  | Detach the devices | 1,300 | 5 | Outside systemd, a child keeps them for the next process. Closing them concurrently had gained nothing, because each waits for RCU under one lock. |
  | Attach them | 300 | 5 | They arrive in the background. Each doubling of the descriptor table waits for RCU, which took 170 to 510 ms until the table grew in one step. |
  | List the devices | 250 | 25 | Two listings without statistics replace six, and the second overlaps the chains. |
  | Add the chains and sets | 230 | 170 | One transaction. Most of the rest is the kernel's comparison of each chain's name with each device's. |

  The kernel repeats the notification of each new device, for about 100 devices a second, and each repetition caused two listings. The switch now ignores those.
  The gap is then 0.35 s. Under systemd it was 0.52 s, and 0.34 to 0.53 s once its stored devices were inherited in the background too, both on a busy machine.
- **Rejected:** Forwarding before the chains exist. A device that is added on top meanwhile would pass frames to the host.
- **Limit:** After a crash outside systemd, the kernel still detaches each device.
- **Test:** `TestRestartResumesOwnDevicesBeforeItConfiguresThem`, `TestManyDevicesStayAttachedDuringRestartWithoutSystemd`.

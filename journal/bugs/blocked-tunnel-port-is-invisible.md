# blocked-tunnel-port-is-invisible

No status, counter or log showed a firewall that dropped the tunnel port.

- **Status:** fixed
- **Found by:** an independent check of guests and hosts.
- **Symptom:** All packets between two hosts were lost, while both were ready.
- **Cause:** The switch probed each path, and ignored a probe without an answer.
- **Fix:** A switch checks each peer that gets traffic and sends none, and reports those that do not answer. The controller calls a tunnel blocked if it hears both switches.
- **Limit:** Only a tunnel that carries traffic, or is traced, is checked. A fault of only some ECMP paths stays unseen.
- **Test:** `TestBlockedTunnelIsReportedOncePerOutage`, `TestBlockedTunnelIsReportedUnlessItsHostIsDown`.

# blocked-tunnel-port-is-invisible

No status, counter or log showed a firewall that dropped the tunnel port.

- **Status:** fixed
- **Found by:** an independent check of guests and hosts.
- **Symptom:** All packets between two hosts were lost, while both were ready.
- **Cause:** The switch probed each path, and ignored a probe without an answer.
- **Fix:** It counts `unanswered_probes`, and logs a warning with the peer's address when the answers stop.
- **Limit:** A path is probed at its first use, and while it carries packets over 576 bytes. A later fault on a path with only smaller packets stays unseen.
- **Test:** `TestBlockedTunnelIsReportedOncePerOutage`.

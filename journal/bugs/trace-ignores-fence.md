# trace-ignores-fence

A trace's desired verdict ignored a fence.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** `deliver` for a packet from a fenced host, which the receiver dropped.
- **Cause:** The desired state was evaluated only as the sender.
- **Fix:** The verdict is `fenced_host` if the sender's host is fenced and the packet needs a tunnel.
- **Cost:** None.
- **Test:** `TestDesiredVerdictOfATraceIncludesAFence` got `deliver`.

# package-rollback-stops-switch

After a rollback of the package, the switch could not start.

- **Status:** fixed
- **Found by:** an independent check of the packet fixes.
- **Symptom:** Every start failed with "address already in use".
- **Cause:** systemd kept the stored tunnel socket, and the previous release binds the port itself.
- **Fix:** The outgoing package's `postrm` removes the socket from the store unless the incoming unit has `X-InheritsTunnelSocket=yes`. It
  stops and starts a unit that is failing to start.
- **Cost:** The port is free during that one restart.
- **Test:** `TestDowngradeReleasesStoredTunnelSocket` (nothing was released). It replaces `systemctl`. Both branches also
  ran under systemd 252, where a first attempt without `NOTIFY_SOCKET` failed.

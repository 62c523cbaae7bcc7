# Leads about the switch and its package

The package's runs used Debian 12 containers with systemd 252.

| Lead | Result |
| --- | --- |
| firewalld 1.3.3 | Refuted. Guests reached each other once UDP 6081 was open, as the manual requires, and after masquerading, a complete reload and a restart. The switch's tables survived a reload. |
| NetworkManager 1.42.4 | Refuted, though without udev. The TAP device stayed up and without an address, also after it was made managed. |
| `LISTEN_FDNAMES` can exceed 128 KiB | True by arithmetic: a name takes up to 16 bytes. The unit now stores at most 8,190 descriptors. Not run with that many ports. |
| A removed replica restarts without end | Reproduced: `removed-replica-restarts-forever`. With the fix, it exited with status 3 and was not restarted. |
| A transient read error deletes an intact store | Reproduced: `transient-read-error-deletes-table-store` |
| A deleted `/run/fabric-switch` is not created again | Reproduced: `deleted-runtime-directory-loses-connections` |
| A migration that libvirt drives; Linux 5.12 to 5.15 | Not tried. |
| `sendEmptyTable` and unregistered sessions have wrong timeouts | By reading, both now use the liveness checks of every session. |
| `TestSupersessionThatCannotBeStoredIsNotConfirmed` passes without its fix | Refuted. It fails when `serveSupersession` ignores the error of `StoreMinimumEpoch`. |
| A replica that is removed just after another has joined may not announce the new one | Reproduced: `removed-replica-omits-last-announcement` |

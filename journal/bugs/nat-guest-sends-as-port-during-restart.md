# nat-guest-sends-as-port-during-restart

A NAT guest sent as a local port while the switch was stopped.

- **Status:** fixed
- **Found by:** an independent check of public bug reports and library contracts.
- **Symptom:** Masqueraded datagrams from port 272 reached a tenant's VM on another host during each restart.
- **Cause:** The rule that reserves the source ports was only in a table that the kernel deletes with the process.
- **Fix:** A second table without an owner has the same rule. The switch restores it every second and when it exits. The unit
  `fabric-switch-ports` creates it at boot, and `postrm` deletes it.
- **Cost:** One nftables table outlives the switch, which `TestSwitchChangesNoSettingOfTheHost` now expects. Root can flush it while the
  switch is stopped.
- **Test:** `TestContainerCannotSendAsStoppedSwitch` (the server received the forged datagram).

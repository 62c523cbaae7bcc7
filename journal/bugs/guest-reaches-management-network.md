# guest-reaches-management-network

A gateway forwarded guests' packets to a management network by default.

- **Status:** fixed
- **Found by:** an independent review of outside traffic, before its release.
- **Symptom:** With 192.168.5.0/24 on a third device of a gateway, only `--protected-cidrs` kept guests from it. The same held for a routed underlay with the tunnel address on `lo`.
- **Cause:** Only the device with the tunnel address was protected.
- **Fix:** Each private prefix that is routed to a device other than an uplink is protected too. Public prefixes are not, because such a device may lead to an exchange point.
- **Cost:** A gateway cannot give guests a private network on a further device. Put it behind the router.
- **Test:** `TestGuestCannotReachAPrivateNetworkOfTheGateway`.

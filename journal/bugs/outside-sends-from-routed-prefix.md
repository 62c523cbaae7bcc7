# outside-sends-from-routed-prefix

An outside sender could pass the rules for a VPN site or for pods.

- **Status:** fixed
- **Found by:** an independent review of outside traffic, before its release.
- **Symptom:** A server with a public IP, and a rule that admits 192.168.0.0/16 for a route to a VPN appliance, got outside packets with a forged source in that prefix.
- **Cause:** The source check covered only the CIDRs of the network and its peers.
- **Fix:** A packet for a one-to-one address is dropped if a route would take its reply. A shared address is exempt: no rule opens it, and its fragments visit the host of any of its ports. So are the ICMP errors of routers, whose quoted packet is checked.
- **Cost:** One route lookup for each inbound flow that is not cached. The next hop's own public IP still accepts the prefix.
- **Test:** `TestOutsideCannotSendFromARoutedPrefix`.

# trace-delivers-dropped-outside-packets

`trace` said `deliver` for outbound packets that the fabric drops.

- **Status:** fixed
- **Found by:** an independent review of outside traffic, before its release.
- **Symptom:** GRE through a shared address, and any packet for the underlay, had `deliver` in every row.
- **Cause:** Neither check is part of a table: connection tracking refuses the protocol, and the protected prefixes come from the gateway's routes.
- **Fix:** The desired verdict is `untranslatable`, and the query of each gateway carries the destination.
- **Cost:** None.
- **Test:** `test/cli/testdata/public_ips.txtar` and `TestGuestsReachPublicAddressesButNotTheUnderlay`.

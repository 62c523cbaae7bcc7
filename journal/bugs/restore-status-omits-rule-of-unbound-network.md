# restore-status-omits-rule-of-unbound-network

`restore-status` omitted a revived rule of a network without bound ports.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools
- **Symptom:** The rule was in force once the ports were bound again.
- **Cause:** Rules were listed only per host.
- **Fix:** The report's own `added_rules` lists the rules of every network that no answering switch holds.
- **Cost:** The report also lists the unchanged rules of such networks.
- **Test:** `TestRestoreReportsTheRulesOfANetworkWithoutHosts`, which got no rule with the fix disabled.

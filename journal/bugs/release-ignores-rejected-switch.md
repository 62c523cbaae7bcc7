# release-ignores-rejected-switch

A release needed no `--disconnect-ports` although a running switch with an expired certificate had not sent its table.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools, as a lead.
- **Symptom:** Ports that only this table had were not listed, and nothing blocked the release.
- **Cause:** An unknown table blocked the release only for a connected switch.
- **Fix:** It also does for a `rejected` one.
- **Cost:** The operator must enroll that host again, or pass the flag.
- **Test:** `TestSwitchWithAnExpiredCertificateBlocksTheRelease` timed out.

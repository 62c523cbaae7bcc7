# console-refresh-replaces-page

The console replaced its page at each refresh, omitted fields, and showed old answers as current.

- **Status:** fixed
- **Found by:** using it as an on-call engineer would.
- **Symptom:** A refresh dropped the focus, a click and composed text. An open trace stayed green after a revocation. Back showed the previous user's inputs. Waiting was invisible, errors were the browser's text, and a long name hid the other columns. The Policy page lacked `mtu`, `dns_servers` and `limits`.
- **Cause:** Pages were rebuilt, each column was listed by hand, and the browser's history outlived a sign-out.
- **Fix:** [Patching in place](../console-updates.md), a column for every field of the API, a trace that refreshes like any page, and history entries that carry their session.
- **Cost:** An open trace queries its switches every 2 s.
- **Test:** `refresh_test.go` and `TestPolicyPageHasEveryFieldOfAnExport` in `test/console`.

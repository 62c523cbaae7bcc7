# tenant-uses-up-congestion-allowance

While its network was congested, a tenant within its rate limit got an operator's changes of that network refused.

- **Status:** fixed
- **Found by:** an independent review of the congestion gate.
- **Symptom:** With 500 single operations a second from the tenant, 32 of 50 operations of an operator were refused after 2 s, and the others were delayed.
  That concerns disabling, unbinding and moving a port, and putting a rule that denies.
- **Cause:** Operators and the tenant shared each allowance of 100 operations a second, and about 1,000 waiting requests polled for it.
- **Fix:** Operators have allowances of their own.
- **Cost:** A congested network that both change gets twice as many operations.
- **Test:** `TestTenantCannotUseUpTheAllowanceOfOperators`, in virtual time and with a congestion that does not end.

# usage-omits-busiest-tenant

`/v1/usage` randomly lost the busiest tenant's work.

- **Status:** fixed
- **Found by:** an independent check of the state machine.
- **Symptom:** Its share alternated between two values once an operator had read its resources.
- **Cause:** The tenant's two accounts overwrote each other in map order.
- **Fix:** They are added.
- **Cost:** None.
- **Test:** `TestUsageIsTheSumOfATenantsAccounts` got another tenant first.

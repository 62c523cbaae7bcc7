# wide-peerings-escape-flooding

A tenant could toggle ninety peerings with a network on most hosts twice a second without ever flooding, and grew every replica by over 1 GiB.

- **Status:** fixed
- **Found by:** a full run of `noisy-tenants`, whose slowest change took 734 ms. Five of six short runs had not shown it.
- **Symptom:** In 30 s with emulated hosts, 54 toggles were accepted, against 1 in other runs. A replica grew by 1,050 MiB, much of it the logged span intervals of the next increment.
- **Cause:** A toggle changes 150,000 span memberships, and was charged about 45 ms. That is 9% of a core, which a tenant may use. It flooded only if other tenants contended with it in
  the first second, after which each 429 renewed that. Its waits did not show it either, presumably because it rotates among the replicas, and each counts only its own.
- **Fix:** A tenant's own change of a peering pays 2 µs more for each host that joins or leaves a span. Every replica sees those charges, so the tenant floods by its third toggle.
- **Cost:** A tenant's peering with a network on 2,000 hosts is charged 4 ms more. Operators pay nothing more.
- **Test:** `TestTenantThatTogglesWidePeeringsFloodsByItsCharges`.

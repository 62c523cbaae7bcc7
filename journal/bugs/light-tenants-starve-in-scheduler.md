# light-tenants-starve-in-scheduler

With over 512 light tenants' requests on a replica, those that had to wait could be overtaken until they got 429 after 2 s.

- **Status:** fixed
- **Found by:** `benchmarks/state -steps tenants` on busy CPUs. Of 300,000 changes, at most one for each tenant in 5 s, 2,717 got 429.
- **Symptom:** That run had a p99 of 1.3 s. In a simulation with twice as many senders as slots, half of the senders were refused.
- **Cause:** A light tenant was admitted at its arrival below `LightWindow`, but from the queue only below `Window`, which is a quarter of that. After one pause, new arrivals
  took every free slot, so the count never fell that far. The queue also sorted light tenants by the remainders of their loads. Release 0.3.0 has the same code.
- **Fix:** One condition admits both, and light tenants wait in the order of arrival.
- **Cost:** None. Afterwards, on 32 quiet cores, p99 was 126 ms and none was refused. No run without the fix had that machine.
- **Test:** `TestSchedulerServesLightTenantsInTheOrderOfArrival`.

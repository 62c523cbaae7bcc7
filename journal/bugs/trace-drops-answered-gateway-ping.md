# trace-drops-answered-gateway-ping

A trace said `drop` for a ping of the gateway.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** The reason was `no_destination`, but the guest got a reply.
- **Cause:** A trace used only the forwarding decision, and the switch's responder runs after it.
- **Fix:** `Table.TraceFlow` recognizes the gateway with the responder's predicate. The result is `deliver` with the reason `gateway`.
- **Cost:** A switch or replica of an earlier release still reports `drop`.
- **Test:** `TestTraceDeliversAPingOfTheGateway`.

# apply-never-repeats-peering-request

`apply` printed only "no changes" for a request that its target could never accept.

- **Status:** limit
- **Found by:** an independent check of the clients.
- **Symptom:** The peer's `peering accept` got 404.
- **Cause:** A request is bound to the network that has the name at that time, and the requester must not learn whether there is one.
- **Fix:** `apply` and `diff` name each listed peering that is still requested, with the command that repeats it. The request is not repeated by apply: that would offer the peering to a new customer with the same name.
- **Remains:** `apply` only warns about a peering request whose target was created after it; `fabricctl peering request` repeats it.
- **Cost:** A warning until the request is accepted.
- **Test:** `TestApplyWarnsAboutUnacceptedRequest`: no warning. Its last assertion shows what remains.

## Why the rest has no fix

Take two executions with the same file and the same periodic `apply`. In one, the intended peer creates `globex/later` after the request. In the
other, a new customer gets the name `globex` and creates it. The requester's responses must be equal in both, because they may not disclose another
tenant's names, so `apply` sends the same operations. If it repeats the request, the new customer can accept a consent that was given to another. If it
does not, the intended peer cannot.

A change of the state machine at level 3 does not help either:

| At the request | What binding it to the later network would do |
| --- | --- |
| `globex` did not exist | The log is equal in both executions, so the intended peer and the new customer would both get the consent. |
| `globex` existed, and was deleted since | The new tenant has another id, whoever owns it. The logs are equal again. |
| `globex` existed, and still has that id | Only this case can be decided, by storing the tenant's id in the request. But the consent would then cover a network that did not exist, with any CIDR and ports, and a request is promised to bind to the network of its time. |

So every fix weakens that promise, and none covers the first two rows. Only the requester knows whom it means, so the repetition is its own command.

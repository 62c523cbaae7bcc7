# apply-never-repeats-peering-request

`apply` printed only "no changes" for a request that its target could never accept.

- **Status:** partly fixed
- **Found by:** an independent check of the clients.
- **Symptom:** The peer's `peering accept` got 404.
- **Cause:** A request is bound to the network that has the name at that time, and the requester must not learn whether there is one.
- **Fix:** `apply` and `diff` name each listed peering that is still requested, with the command that repeats it. The request is not repeated by apply: that would offer the peering to a new customer with the same name.
- **Remains:** `apply` only warns about a peering request whose target was created after it; `fabricctl peering request` repeats it.
- **Cost:** A warning until the request is accepted.
- **Test:** `TestApplyWarnsAboutUnacceptedRequest`: no warning. Its last assertion shows what remains.

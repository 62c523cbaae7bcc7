# local-answer-behind-load-balancer

Behind a load balancer, the client returned a local answer without asking another replica.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** `ErrLocalAnswer` with two healthy replicas.
- **Cause:** One address counted as one server.
- **Fix:** With a single URL, the client asks on at least two new connections.
- **Cost:** Two more requests if no replica has a quorum.
- **Test:** `TestLocalAnswerIsRetriedOnNewConnectionToLoadBalancer`: `ErrLocalAnswer`.

# user-override-leaves-tunnel-port-unheld

A holder that started without a descriptor while the switch ran never got the tunnel socket.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** After a change of `User=` and a restart of the switch before the holder, another user could bind port 6081 once the switch was stopped.
- **Cause:** A regression of the fix for `user-override-keeps-switch-from-starting`. The former user's holder released the socket, and the switch dialed the holder only at its start.
- **Fix:** A switch without a connection to a holder dials once a second and at its exit, and passes its socket. A holder without access to
  `/run/fabric-switch` discards that socket, so a switch that runs as root does not make it restart repeatedly.
- **Cost:** One failed `connect` a second for a switch with the default credentials directory and no holder.
- **Test:** `TestRunningSwitchPassesItsSocketToEachNewHolder`.

package cluster

import "norvale.example/fabric/client"

// IsClaimedEnforced returns what the replica answered. The client clears Enforced in a local answer, but the lab checks those too.
func IsClaimedEnforced(enforcement client.Enforcement) bool {
	return enforcement.Enforced || enforcement.Local && len(enforcement.Pending) == 0
}

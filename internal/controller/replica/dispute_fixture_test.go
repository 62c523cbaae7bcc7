package replica

import (
	"errors"
	"testing"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

// StartReplicaPair runs two replicas that have an administrator token with secret. It passes the first to beforeRun.
// causeDispute makes that replica's state differ from the other's.
func StartReplicaPair(t *testing.T, secret string, beforeRun func(*Replica, Config)) (causeDispute func()) {
	c := startCluster(t, 2, nil)
	token := &client.Token{Name: "administrator", Role: client.RoleAdministrator, SecretHash: client.HashTokenSecret(secret)}
	c.commit(append(listTopology(), client.Operation{Type: client.OperationTokenCreate, Token: token})...)
	c.stops[0]()
	c.beforeRun = beforeRun
	c.startReplica(0)
	return func() {
		c.applyOnOneReplica(0, newAllowRule("blue", "rejected"))
		testutil.WaitUntil(t, "the state is disputed", func() bool { return errors.Is(c.replicas[0].CheckReady(t.Context()), errStatesDiffer) })
	}
}

// SimulateStall has the effect of a pause of r for an hour.
func SimulateStall(r *Replica) {
	r.agreement.stalls.mutex.Lock()
	defer r.agreement.stalls.mutex.Unlock()
	r.agreement.stalls.lastObservationTime = time.Now().Add(-time.Hour)
}

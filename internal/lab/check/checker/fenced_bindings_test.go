package checker

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/workload"
)

func TestOnlyRejectionsThatAFenceRequiresAreNoFailures(t *testing.T) {
	creation := client.Operation{Type: client.OperationPortCreate, Tenant: "red", Port: &client.Port{Name: "new", Network: "net", Host: "idle-host"}}
	buildMove := func(port, host string) client.Operation {
		return client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: port, Host: host}
	}
	for name, test := range map[string]struct {
		operation                       client.Operation
		at, status, expectedFailedCount int
	}{
		"move to the fenced host": {buildMove("client", "idle-host"), 2000, http.StatusConflict, 0},
		"port that was refused":   {buildMove("new", "server-host"), 4000, http.StatusNotFound, 0},
		"before the fence":        {buildMove("client", "idle-host"), 500, http.StatusConflict, 1},
		"after the fence":         {buildMove("client", "idle-host"), 4000, http.StatusConflict, 1},
		"another host":            {buildMove("client", "server-host"), 2000, http.StatusConflict, 1},
		"port that exists":        {buildMove("client", "idle-host"), 2000, http.StatusNotFound, 1},
	} {
		actual := checkFixture(t, func(f *fixture) {
			addRejection := func(operation client.Operation, at, status int) {
				attempt := history.Attempt{Interval: newInterval(at, at+2), Outcome: history.OutcomeRejected, Status: status}
				attempt.Error = `host "idle-host" is fenced`
				f.addTransaction(workload.Event{Operation: operation}, attempt)
			}
			f.addEnforcedCommit(1000, client.Operation{Type: client.OperationHostFence, Name: "idle-host"})
			addRejection(creation, 1500, http.StatusConflict)
			f.addEnforcedCommit(3000, client.Operation{Type: client.OperationHostUnfence, Name: "idle-host"})
			addRejection(test.operation, test.at, test.status)
		})
		assert.Equal(t, test.expectedFailedCount, actual.FailedChangeCount, name)
	}
}

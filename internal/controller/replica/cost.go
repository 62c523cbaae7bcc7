package replica

import (
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/intent"
)

const (
	// fanOutBytesPerNanosecond is the rate at which the replicas together send updates.
	fanOutBytesPerNanosecond = 4
	// These cover encoding a whole segment, and the time for which it occupies a switch that other tenants share.
	costPerAddedEntry = 4 * time.Microsecond
	costPerSpanChange = 250 * time.Nanosecond
	costPerAddedByte  = 10 * time.Nanosecond
	// A tenant's own tokens also pay for each host beyond freeHostCount, or for all while the tenant floods. The price is below that
	// of a delta, because the changes of a busy network share deltas.
	costPerHost        = 2 * time.Microsecond
	costPerFloodedHost = 5 * time.Microsecond
	freeHostCount      = 300
)

// A costMeter charges tenants for the applier's work. Every replica charges every transaction, so a tenant gains
// nothing by using several replicas. Replica.mutex guards all fields except throttle.
type costMeter struct {
	throttle admission.Throttle
	// chargedWork is the part of state.GetWork() that has been charged.
	state       *intent.State
	chargedWork intent.Work
	fanOutCost  time.Duration
	networkIDs  []uint64
}

// addSegment adds the distribution of a segment's change to the next charge.
func (c *costMeter) addSegment(source *compiler.Compiler, segment *compiler.SegmentChange) {
	c.fanOutCost += time.Duration(source.GetFanOutSize(segment) / fanOutBytesPerNanosecond)
	c.fanOutCost += time.Duration(len(segment.JoinedHostIDs)+len(segment.LeftHostIDs)) * costPerSpanChange
	if segment.Affected {
		c.networkIDs = append(c.networkIDs, segment.NetworkID)
	}
	if len(segment.JoinedHostIDs) > 0 {
		addition := segment.Current.EncodeAddition()
		c.fanOutCost += time.Duration(addition.EntryCount)*costPerAddedEntry + time.Duration(len(addition.Encoded))*costPerAddedByte
	}
}

// chargeCommand charges the payer of command for all work since the last call.
func (c *costMeter) chargeCommand(state *intent.State, command *intent.Command) {
	if c.state != state {
		c.state, c.chargedWork = state, 0
	}
	applierCost := time.Duration(state.GetWork() - c.chargedWork)
	cost := applierCost + c.fanOutCost
	c.chargedWork, c.fanOutCost = state.GetWork(), 0
	if payer := state.GetPayer(command.Actor, command.Operations); payer != "" {
		account := newAccountKey(admission.ClassWrite, command.Actor, payer)
		c.throttle.RecordApplierCost(account, applierCost)
		c.throttle.Charge(account, cost+c.getHostCost(account))
	}
	c.networkIDs = c.networkIDs[:0]
}

func (c *costMeter) getHostCost(account admission.AccountKey) time.Duration {
	if account.IsTrusted {
		return 0
	}
	hostCount := 0
	for _, networkID := range c.networkIDs {
		hostCount = max(hostCount, c.state.GetSpanSize(networkID))
	}
	if c.throttle.IsFlooding(account.Tenant) {
		return time.Duration(hostCount) * costPerFloodedHost
	}
	return time.Duration(max(hostCount-freeHostCount, 0)) * costPerHost
}

// chargePreparation charges payer for work on a transaction of actor that ran in parallel with the applier. It needs no lock.
func (c *costMeter) chargePreparation(actor intent.Actor, payer string, work intent.Work) {
	c.throttle.Charge(newAccountKey(admission.ClassPreparation, actor, payer), time.Duration(work))
}

func newAccountKey(class admission.Class, actor intent.Actor, payer string) admission.AccountKey {
	return admission.AccountKey{Tenant: payer, Class: class, IsTrusted: actor.Role != client.RoleTenant}
}

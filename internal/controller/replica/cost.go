package replica

import (
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/updatelog"
)

const (
	// fanOutBytesPerNanosecond is the rate at which the replicas together send updates. Only a tenant's own tokens pay for those bytes.
	// An operator may send what the machines can carry, which admission.CongestionGate finds out.
	fanOutBytesPerNanosecond = 4
	costPerSpanChange        = 250 * time.Nanosecond
	// costPerPeeredHost is for each host that a tenant's own change of a peering adds to a span or removes from it. It covers the
	// intervals that every replica stores, and the switch's work on an empty segment.
	costPerPeeredHost = 2 * time.Microsecond
	// These cover the time for which installing a whole segment occupies a switch that other tenants share.
	costPerAddedEntry = 4 * time.Microsecond
	costPerAddedByte  = 10 * time.Nanosecond
	// A larger fabric has a larger controller, so there a span counts as the same share of referenceHostCount hosts.
	referenceHostCount = 2000
	// A tenant's own tokens also pay for each host beyond freeHostCount, or for all while the tenant floods. The price is below that
	// of a delta, because the changes of a busy network share deltas.
	costPerHost        = 2 * time.Microsecond
	costPerFloodedHost = 5 * time.Microsecond
	freeHostCount      = 300
	// costPerFurtherHost is for each host of the other affected networks, whose updates share the deltas of the widest.
	costPerFurtherHost = 50 * time.Nanosecond
)

// A costMeter charges tenants for the applier's work. Every replica charges every transaction, so a tenant gains
// nothing by using several replicas. Replica.mutex guards all fields except fairQueue.
type costMeter struct {
	fairQueue admission.FairQueue
	// chargedWork is the part of state.GetWork() that has been charged.
	state       *intent.State
	chargedWork intent.Work
}

// A commandCharge is the cost of one transaction. Its account has no tenant if nobody pays.
type commandCharge struct {
	account                 admission.AccountKey
	applierCost, fanOutCost time.Duration
	hostCount               int // Of the widest affected network.
	fabricHostCount         int
	isBulk, hasPeering      bool
	createdTenants          []string
}

// addSegment adds the distribution of a segment's change.
func (c *commandCharge) addSegment(segment *updatelog.NetworkChange) {
	spanChangeCount := time.Duration(len(segment.JoinedHostIDs) + len(segment.LeftHostIDs))
	c.fanOutCost += spanChangeCount * costPerSpanChange
	if !c.account.Origin.IsOperator() {
		c.fanOutCost += time.Duration(segment.GetFanOutSize() / fanOutBytesPerNanosecond)
		if c.hasPeering {
			c.fanOutCost += spanChangeCount * costPerPeeredHost
		}
	}
	if segment.Affected {
		hostCount := segment.SpanSize * referenceHostCount / max(c.fabricHostCount, referenceHostCount)
		c.fanOutCost += time.Duration(min(c.hostCount, hostCount)) * costPerFurtherHost
		c.hostCount = max(c.hostCount, hostCount)
	}
	if joinedCount := len(segment.JoinedHostIDs); joinedCount > 0 {
		cost := time.Duration(segment.Current.Len())*costPerAddedEntry + time.Duration(segment.Current.Size())*costPerAddedByte
		// A peering can be toggled on the same switches. Bindings are spread by the operator, so they occupy the fabric's average one.
		if !c.hasPeering {
			cost = cost * time.Duration(joinedCount) / time.Duration(max(c.fabricHostCount, joinedCount))
		}
		c.fanOutCost += cost
	}
}

// EstimateTransaction returns the expected cost of operations, and whether they count as a bulk request. The API admits a transaction
// by these, and every replica repeats the estimate to charge it in the same way.
func EstimateTransaction(state *intent.State, actor intent.Actor, operations []client.Operation) (estimate time.Duration, isBulk bool) {
	estimate = time.Duration(state.EstimateWork(actor, operations, intent.Work(admission.MaxEstimate)))
	return estimate, estimate > admission.LargeCost || state.IsLargeTransaction(actor, operations)
}

// GetOrigin returns the origin of the accounts that pay for the work of actor.
func GetOrigin(actor intent.Actor) admission.Origin {
	switch actor.Role {
	case client.RoleTenant, client.RoleTenantReadOnly:
		return admission.OriginTenant
	case client.RoleReadOnly:
		return admission.OriginReadOnly
	default:
		return admission.OriginAdministrator
	}
}

// measureCommand calls execute, which reports whether it has committed command. It attributes all work on state since the last call
// to the account of command.
func (c *costMeter) measureCommand(state *intent.State, command *intent.Command, execute func() (isCommitted bool)) commandCharge {
	_, isBulk := EstimateTransaction(state, command.Actor, command.Operations)
	isCommitted := execute()
	if c.state != state {
		c.state, c.chargedWork = state, 0
	}
	charge := commandCharge{
		account:         newAccountKey(admission.ClassWrite, command.Actor, state.GetPayer(command.Actor, command.Operations)),
		applierCost:     time.Duration(state.GetWork() - c.chargedWork),
		isBulk:          isBulk,
		fabricHostCount: state.CountHosts(),
	}
	for index := range command.Operations {
		operation := &command.Operations[index]
		charge.hasPeering = charge.hasPeering || operation.A != ""
		if isCommitted && operation.Type == client.OperationTenantCreate {
			charge.createdTenants = append(charge.createdTenants, operation.Tenant)
		}
	}
	c.chargedWork = state.GetWork()
	return charge
}

// submitCharge needs no lock. It reports whether the fair queue paces the transaction, and a tenant's own token has sent it.
func (c *costMeter) submitCharge(charge commandCharge) (isPaced bool) {
	for _, tenant := range charge.createdTenants {
		c.fairQueue.ResetTenant(tenant)
	}
	if charge.account.Tenant == "" {
		return false
	}
	cost := admission.Charge{
		AccountKey: charge.account, Cost: charge.applierCost + charge.fanOutCost, ApplierCost: charge.applierCost, IsBulk: charge.isBulk,
	}
	isFromTenant := charge.account.Origin == admission.OriginTenant
	if isFromTenant {
		cost.FloodingCost = cost.Cost + time.Duration(charge.hostCount)*costPerFloodedHost
		cost.Cost += time.Duration(max(charge.hostCount-freeHostCount, 0)) * costPerHost
	}
	return c.fairQueue.AddCharge(cost) && isFromTenant
}

// resetReplacedTenants does for the installation of a snapshot what submitCharge does for created tenants.
func (c *costMeter) resetReplacedTenants(previous, next *intent.State) {
	if previous.Version() == 0 { // No tenant has an account yet.
		return
	}
	tenants, _, _ := next.ListTenants(intent.SystemActor, intent.Page{}) // An administrator may list them.
	for _, tenant := range tenants {
		if previous.GetTenantByID(tenant.ID) == nil {
			c.fairQueue.ResetTenant(tenant.Name)
		}
	}
}

// chargePreparation charges accountName for work on a transaction of actor that ran in parallel with the applier. It needs no lock.
func (c *costMeter) chargePreparation(actor intent.Actor, accountName string, work intent.Work) {
	c.fairQueue.AddCharge(admission.Charge{
		AccountKey: newAccountKey(admission.ClassPreparation, actor, accountName), Cost: time.Duration(work), IsBulk: true,
	})
}

func newAccountKey(class admission.Class, actor intent.Actor, accountName string) admission.AccountKey {
	return admission.AccountKey{Tenant: accountName, Class: class, Origin: GetOrigin(actor)}
}

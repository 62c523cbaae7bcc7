package flowcache

import (
	"slices"

	"norvale.example/fabric/internal/vswitch/datapath/accounting"
	"norvale.example/fabric/internal/wire/flowtable"
)

// newAccountKey selects what this host counts of a flow. Both ends evaluate all rules, but only one counts each:
// an egress rule counts at the sender, and an ingress rule where the packet is dropped or at the port's current host.
func newAccountKey(table *flowtable.Table, origin *Origin, decision *flowtable.Decision, result *Result) accounting.AccountKey {
	key := accounting.AccountKey{TenantID: result.SourceTenantID, IsOutside: result.Translation.NAT.IsSet(), Drop: result.Drop}
	source, destination := &decision.Source, &decision.Destination
	if !origin.IsTunnel {
		key.SourcePortID = source.ID
	}
	if slices.Contains(result.GetOutputs(), Output{}) {
		key.DestinationPortID = destination.ID
	}
	if decision.Egress.RuleID != 0 && (!origin.IsTunnel || result.Drop == flowtable.DropEgressDenied) {
		revealsPeer := result.Drop != flowtable.DropNone && !key.IsOutside && table.GetTenantID(destination.NetworkID) != key.TenantID
		key.Rules[flowtable.Egress] = accounting.RuleKey{NetworkID: source.NetworkID, ID: decision.Egress.RuleID, RevealsPeer: revealsPeer}
		key.IsLogged[flowtable.Egress] = decision.Egress.IsLogged
	}
	// A gateway marks the copies for a second host itself.
	isDelivered := result.Drop == flowtable.DropNone && key.DestinationPortID != 0 && (destination.Bindings[0].HostID == table.HostID() || key.IsOutside)
	if result.Drop == flowtable.DropIngressDenied || isDelivered && decision.Ingress.RuleID != 0 {
		key.Rules[flowtable.Ingress] = accounting.RuleKey{NetworkID: destination.NetworkID, ID: decision.Ingress.RuleID}
		key.IsLogged[flowtable.Ingress] = decision.Ingress.IsLogged
	}
	return key
}

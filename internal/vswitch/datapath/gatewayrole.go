package datapath

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"go4.org/netipx"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/gateway"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A gateway checks its underlay with at most this many other gateways, and as many hosts.
const maxWitnessCount = 6

// outsideState is what a switch derives from the provider's segments. It is immutable.
type outsideState struct {
	// gateways omits those that are fenced or have no tunnel address. gatewayMTU is their smallest guest MTU, or 0.
	gateways   []netio.Address
	gatewayMTU uint16
	// Only a gateway has pools.
	pools         []netip.Prefix
	poolAddresses *netipx.IPSet
}

// newOutsideState takes constant time on a host without public addresses.
func newOutsideState(table *flowtable.Table, previous *outsideState) (state outsideState) {
	for entry := range table.Gateways() {
		if entry.TunnelAddress.IsValid() && !entry.Fenced {
			state.gateways = append(state.gateways, netio.NewAddress(entry.TunnelAddress))
			state.gatewayMTU = selectLowerMTU(state.gatewayMTU, entry.TunnelMTU)
		}
	}
	for _, pool := range table.ListPools() {
		state.pools = append(state.pools, pool.CIDR)
	}
	if state.poolAddresses = previous.poolAddresses; !slices.Equal(state.pools, previous.pools) {
		var builder netipx.IPSetBuilder
		for _, pool := range state.pools {
			builder.AddPrefix(pool)
		}
		state.poolAddresses, _ = builder.IPSet() // It omits an invalid prefix.
	}
	return state
}

func (s *outsideState) isInPool(address netip.Addr) bool {
	return s.poolAddresses != nil && s.poolAddresses.Contains(address)
}

// gatewayRole is the part of a Datapath that only a gateway uses.
type gatewayRole struct {
	// gatewayManager is nil unless Config.EnableTAP is set.
	gatewayManager *gateway.Manager
	// hasUnderlayContact is set by each answer of a witness, and by each valid packet of a host.
	hasUnderlayContact atomic.Bool
	// pendingWitnesses has the addresses whose check is running.
	pendingWitnesses sync.Map
}

func (d *Datapath) createGatewayManager() error {
	if len(d.syntheticSockets) > 0 {
		d.publisher.setAttachment(&gateway.Attachment{Protected: new(netipx.IPSet)})
	}
	if !d.config.EnableTAP {
		return nil
	}
	config := gateway.Config{
		TunnelAddress: d.config.TunnelAddress.Addr(), ProtectedCIDRs: d.config.ProtectedCIDRs, WatchdogCommand: d.config.WatchdogCommand,
		Token: gatewayToken, SetAttachment: d.publisher.setAttachment, SetServing: d.underlay.Monitor.SetServingGateway,
		CheckWorkers: d.checkWorkers, CheckUnderlay: d.checkUnderlay, Logger: d.config.Logger,
		HasOtherGateway: func() bool { return len(d.listOtherGateways()) > 0 },
	}
	for _, current := range d.workers {
		config.Pollers = append(config.Pollers, current.poller)
	}
	d.gatewayManager = gateway.NewManager(config)
	return nil
}

// updateOutside runs in Publish, once table is in force.
func (d *Datapath) updateOutside(table *flowtable.Table) {
	if d.gatewayManager != nil {
		d.gatewayManager.SetRole(table.HasGatewayTable(), d.publisher.current.Load().outside.pools)
	} else {
		d.underlay.Monitor.SetServingGateway(table.HasGatewayTable() && len(d.syntheticSockets) > 0)
	}
}

// CheckGateway returns why a gateway does not carry its share of the traffic. It returns nil on any other host.
func (d *Datapath) CheckGateway() (isGateway bool, err error) {
	if d.gatewayManager == nil {
		return false, nil
	}
	return d.gatewayManager.Check()
}

// IsProtected implements protocol.Prober.
func (d *Datapath) IsProtected(address netip.Addr) bool {
	state := d.publisher.current.Load()
	return state.attachment != nil && !state.outside.isInPool(address) && state.attachment.Protected.Contains(address)
}

// CountGateways returns how many gateways the table has, and how many of them failed this host's last check.
func (d *Datapath) CountGateways() (gatewayCount, failedCount int) {
	return d.underlay.Monitor.CountGateways()
}

// checkWorkers reports whether every worker has run a batch since the last true result.
func (d *Datapath) checkWorkers() bool {
	if slices.ContainsFunc(d.workers, func(w *worker) bool { return w.isBatchAwaited.Load() }) {
		return false
	}
	for _, current := range d.workers {
		current.isBatchAwaited.Store(true)
		current.poller.Wake()
	}
	return true
}

func (d *Datapath) listOtherGateways() []netio.Address {
	gateways, self := d.publisher.current.Load().outside.gateways, netio.NewAddress(d.config.TunnelAddress)
	return slices.DeleteFunc(slices.Clone(gateways), func(address netio.Address) bool { return address == self })
}

// checkUnderlay reports whether another switch has been heard since the last call, and probes some.
// The only gateway always passes, because no other could take its traffic.
func (d *Datapath) checkUnderlay(ctx context.Context) bool {
	witnesses := d.listOtherGateways()
	if len(witnesses) == 0 {
		return true
	}
	witnesses = witnesses[:min(len(witnesses), maxWitnessCount)]
	for _, address := range d.publisher.getTable().SampleTargetHosts(maxWitnessCount) {
		witnesses = append(witnesses, netio.NewAddress(address))
	}
	for _, witness := range witnesses {
		if _, isPending := d.pendingWitnesses.LoadOrStore(witness, true); !isPending {
			go func() {
				defer d.pendingWitnesses.Delete(witness)
				if isReachable, _ := d.underlay.Monitor.CheckPeer(ctx, witness); isReachable {
					d.hasUnderlayContact.Store(true)
				}
			}()
		}
	}
	return d.hasUnderlayContact.Swap(false)
}

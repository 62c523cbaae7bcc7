package schedule

import (
	"context"
	"errors"
	"fmt"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

// A canary is a flow between two ports of one rightful machine, which no change revokes. The machine
// must deliver every packet of it, whatever happens to the replicas and to other machines.
type canary struct {
	flow *flow
	// lastRound is that of the latest delivery, or nil.
	lastRound *round
}

// createCanaries gives a canary to each machine in service that has none. The cluster must be healthy.
func (r *run) createCanaries() {
	for _, m := range filterItems(r.listMachinesInService(), func(m *machine) bool { return m.canary == nil }) {
		r.waitUntil(checkConvergence, func(context.Context) error {
			c := &creation{policy: &r.policy}
			network, ports := c.addNetwork(c.addTenant("canary"), m.HostName, m.HostName)
			f := &flow{Flow: oracle.Flow{Source: ports[0], Destination: ports[1], Rule: c.addRule(network, client.ProtocolUDP)}, onlyMachine: m}
			if !r.commitCreation(c) {
				return errors.New("the creation of a tenant fails")
			}
			m.canary = &canary{flow: f}
			r.prober.addFlows(f)
			return nil
		})
	}
	r.runUntilFailure(r.waitForHosts, r.waitForCanaries)
}

// evaluateCanary reports packets that are missing between two deliveries by one process.
func (r *run) evaluateCanary(d delivery) {
	m := d.sender
	if m.canary == nil || m.canary.flow != d.flow {
		return
	}
	previous := m.canary.lastRound
	m.canary.lastRound = d.round
	if previous == nil || previous.sendTime < m.startTime {
		return
	}
	switch missingCount := d.sequence - previous.sequence - 1; {
	case missingCount <= 0:
		r.report.Counts["consecutive_canary_packets"]++
	case missingCount <= max(d.overflowCount, m.countOverflows(listSockets()))-previous.overflowCount: // A count ends with its socket.
		r.report.Exemptions[oracle.ExemptionSocketOverflow] += missingCount
	default:
		r.reportViolation(checkFailStatic, "%s dropped %d packets that every version allows, before version %d",
			m, missingCount, d.tableVersion)
	}
}

// waitForCanaries waits until each responsive machine delivers its canary, whether or not it reaches a replica.
func (r *run) waitForCanaries() {
	start := clock.Now()
	r.waitUntil(checkFailStatic, func(context.Context) error {
		r.evaluateDeliveries()
		for _, m := range r.machines {
			if m.canary != nil && m.isResponsive() && r.observations.deliveryTimes[m.canary.flow] < start {
				return fmt.Errorf("%s has an intact table, but does not deliver %s", m, m.canary.flow)
			}
		}
		return nil
	})
}

package schedule

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// A relay is a replica in run.relays. Its isMember means that it must serve switches at the next checkpoint, and its
// isIntact that it has no reason to exit. No expectation about a quorum counts it.

// getRelayCount gives half of the seeds one or two relays.
func (config *Config) getRelayCount() int {
	if !config.hasLevel4() {
		return 0
	}
	return [...]int{0, 1, 0, 2}[config.Seed%4]
}

func (r *run) addRelayMachines(count int) {
	for _, server := range r.deployment.Relays[:count] {
		server.ProgramDirectory = r.config.ProgramDirectories[0]
		n := &node{server: server.Server}
		n.beginDowntime()
		r.relays = append(r.relays, &replica{Replica: server, node: n})
	}
}

func (r *run) listControllers() []*replica { return slices.Concat(r.replicas, r.relays) }

// joinRelay erases a machine, and adds it to the cluster or replaces the relay that it was.
func (r *run) joinRelay(relay *replica) error {
	err := r.callWritable("join --relay", relay.Name, func(ctx context.Context, member *replica) error {
		r.eraseNode(relay.node)
		relay.isMember, relay.isIntact = false, false
		return relay.JoinAsRelay(ctx, member.Replica)
	})
	if err == nil {
		relay.isInstalled, relay.isMember, relay.isIntact = true, true, true
		r.startNode(relay.node)
	}
	return err
}

func (r *run) removeRelay(relay *replica) {
	_ = r.callWritable("replica remove", relay.Name, func(ctx context.Context, member *replica) error {
		relay.isMember, relay.isIntact = false, false
		return member.Client.RemoveReplica(ctx, relay.Name)
	})
}

func (r *run) damageRelay(relay *replica) {
	if relay.isInstalled {
		r.stopNodes(r.drawStopMethod(), relay.node)
		r.damageDisk(relay.node, replicaStatePrefix)
		relay.isIntact = false
	}
}

// planRelayFault requires a relay.
func (r *run) planRelayFault() procedure {
	relay := pickItem(r.random, r.relays)
	start := func() { r.startNode(relay.node) }
	cutOffFromVoters := func() {
		var voters []*node
		for _, member := range r.listMembers() {
			voters = append(voters, member.node)
		}
		r.impairLinks(relay.node, voters)
	}
	return pickItem(r.random, []procedure{
		{cutOffFromVoters, r.revokeAny, r.idleRandomly, r.revokeAny},
		{func() { r.stopNodes(r.drawStopMethod(), relay.node) }, r.revokeAny, start, r.revokeAny},
		{r.makeChange, func() { r.damageRelay(relay) }, r.revokeAny, start, r.idleRandomly, r.revokeAny},
		{func() { r.removeRelay(relay) }, r.revokeAny, func() { _ = r.joinRelay(relay) }, r.revokeAny},
	})
}

// abandonRelays is a part of a restore. An operator may forget a relay of the former cluster, which then keeps running.
func (r *run) abandonRelays() {
	for _, relay := range r.relays {
		if r.drawChance(0.5) {
			r.eraseNode(relay.node)
		}
		relay.isMember, relay.isIntact = false, false
	}
}

// repairRelays joins the relays that are no members or have lost their configuration, and waits until all are ready.
func (r *run) repairRelays() {
	r.waitUntil(checkConvergence, func(ctx context.Context) (err error) {
		for _, relay := range r.relays {
			if !relay.isMember || relay.hasDamagedConfiguration {
				r.stopNodes(stopByKill, relay.node)
				err = errors.Join(err, r.joinRelay(relay))
			} else if clock.Now()-relay.startTime > bootDuration {
				r.startNode(relay.node)
			}
		}
		for _, relay := range r.relays {
			if err == nil {
				err = relay.CheckReady(ctx)
			}
		}
		return err
	})
	for _, relay := range r.relays {
		relay.isIntact = true
	}
}

// compareRelays requires that each relay reaches the version and the state hash of a voter, and has not been promoted.
func (r *run) compareRelays() {
	for _, relay := range r.relays {
		r.waitUntil(checkEqualReplicas, func(context.Context) error {
			expected, actual := r.readOwnStatus(r.listMembers()[0]), r.readOwnStatus(relay)
			if actual.Role != client.ReplicaRoleRelay || actual.Voter || actual.Version != expected.Version || actual.StateHash != expected.StateHash {
				return fmt.Errorf("relay has status %+v, and a voter %+v", actual, expected)
			}
			return nil
		})
	}
}

package schedule

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/cluster/clock"
)

// A revocation is a saved change after which some deliveries are forbidden.
type revocation struct {
	description string
	forbids     func(delivery) bool
	// resources holds what the change wrote, for the answers that cover a whole tenant.
	resources []*resource
	// A later change to movedPort or to the host can allow the deliveries again.
	movedPort      *resource
	fencedHostName string

	write *write
	// enforcedTime is when the product first called the change enforced, or 0. enforcedBy names that answer.
	enforcedTime time.Duration
	enforcedBy   string
	// holders holds the machines that had applied the version at enforcedStep.
	holders      []*machine
	enforcedStep int
}

func newDeletion(resources []*resource) *revocation {
	return &revocation{resources: resources, forbids: func(d delivery) bool { return slices.ContainsFunc(resources, d.flow.dependsOn) }}
}

// A leak is the delivery of a packet that was injected after its revocation was called enforced.
type leak struct {
	delivery
	revocation *revocation
}

func (l leak) String() string {
	return fmt.Sprintf("%s (version %d) was enforced according to %s, but %s later %s delivered %s from %s by version %d",
		l.revocation.description, l.revocation.write.version, l.revocation.enforcedBy,
		(l.sendTime - l.revocation.enforcedTime).Round(time.Millisecond), l.receiver, l.flow, l.sender, l.tableVersion)
}

// listOutdatedMachines returns the machines each of which should have dropped the packet.
func (l leak) listOutdatedMachines() []*machine {
	if l.bypassesSender || l.revocation.fencedHostName != "" || l.sender == l.receiver {
		return []*machine{l.receiver}
	}
	return []*machine{l.sender, l.receiver}
}

// A suspect is a machine that leaks a revocation without an excuse of its own.
type suspect struct {
	machine, sender, receiver *machine
	flow                      *flow
	revocation                *revocation
	// holdsVersion means that the machine had applied the revocation, and has kept its store.
	holdsVersion bool
}

type revokedToken struct {
	secret string
	write  *write
}

// oracle holds what the product has promised, and what the probes have shown.
type oracle struct {
	revocations   []*revocation
	revokedTokens []revokedToken
	// hasUnknownUnfence means that a host_unfence may still commit at any time.
	hasUnknownUnfence bool
	// excusedLeaks holds the latest leak of each machine that has an excuse.
	excusedLeaks map[*machine]leak
	// deferredLeaks holds the leaks that a lost commit may explain, until the next checkpoint.
	deferredLeaks map[suspect]leak
	// deliveryTimes holds the injection time of each flow's latest delivered packet.
	deliveryTimes map[*flow]time.Duration
	// reportedClones holds the clones that the API has reported.
	reportedClones map[*machine]bool
}

func newOracle() oracle {
	return oracle{
		excusedLeaks: map[*machine]leak{}, deferredLeaks: map[suspect]leak{},
		deliveryTimes: map[*flow]time.Duration{}, reportedClones: map[*machine]bool{},
	}
}

func (r *run) addRevocation(v *revocation, saved *write) {
	v.write = saved
	r.oracle.revocations = append(r.oracle.revocations, v)
	r.logDetail("version %d is %s", saved.version, v.description)
}

// withdrawRevocations forgets revocations before a change that can allow their packets again.
func (r *run) withdrawRevocations(isWithdrawn func(*revocation) bool) {
	r.judgeDeliveries()
	r.oracle.revocations = slices.DeleteFunc(r.oracle.revocations, isWithdrawn)
}

func (r *run) listRevocations(tenant *resource) []*revocation {
	return filterItems(r.oracle.revocations, func(v *revocation) bool {
		return slices.ContainsFunc(v.resources, func(x *resource) bool { return x.belongsTo(tenant) })
	})
}

func (r *run) listPendingRevocations() []*revocation {
	return filterItems(r.oracle.revocations, func(v *revocation) bool { return v.enforcedTime == 0 && !v.write.isLost })
}

// recordEnforced records an answer that calls the revocations enforced, and injects their packets at once.
func (r *run) recordEnforced(answer string, revocations ...*revocation) {
	r.report.Counts["enforced_answers"]++
	revocations = filterItems(revocations, func(v *revocation) bool { return v.enforcedTime == 0 })
	for _, v := range revocations {
		v.enforcedTime, v.enforcedBy, v.enforcedStep = clock.Now(), answer, r.stepIndex
	}
	r.prober.probeNow()
	for _, v := range revocations {
		r.logDetail("version %d is enforced according to %s", v.write.version, answer)
		// After a rollback, a version number can name changes of two histories.
		if r.recovery.rollbackStep == 0 {
			v.holders = filterItems(r.machines, func(m *machine) bool {
				return r.readMetrics(m.node)["fabric_switch_applied_version"] >= float64(v.write.version) && !m.isDiskFull
			})
		}
	}
}

// readMetrics returns nil if the node does not answer.
func (r *run) readMetrics(n *node) (metrics map[string]float64) {
	if n.isResponsive() {
		_ = r.callWithTimeout(requestTimeout, func(ctx context.Context) (err error) {
			metrics, err = n.server.ReadMetrics(ctx)
			return err
		})
	}
	return metrics
}

func (r *run) judgeDeliveries() {
	for _, d := range r.prober.takeDeliveries() {
		r.judgeDelivery(d)
	}
}

func (r *run) judgeDelivery(d delivery) {
	r.report.Counts["delivered_packets"]++
	if !d.bypassesSender {
		r.oracle.deliveryTimes[d.flow] = d.sendTime
	}
	if d.sender == d.receiver {
		d.receiver.localFlows[d.flow] = true
	} else if !d.bypassesSender {
		d.sender.exchangeTimes[d.receiver], d.receiver.exchangeTimes[d.sender] = d.sendTime, d.sendTime
	}
	if d.flow.onlyMachine != nil {
		r.judgeCanary(d)
		return
	}
	isExcused := false
	for _, v := range r.oracle.revocations {
		if v.enforcedTime != 0 && v.enforcedTime <= d.sendTime && !isExcused && v.forbids(d) {
			isExcused = r.judgeLeak(leak{delivery: d, revocation: v})
		}
	}
}

// judgeLeak reports whether every machine that should have dropped the packet has an excuse.
func (r *run) judgeLeak(l leak) (isExcused bool) {
	isExcused = true
	for _, m := range l.listOutdatedMachines() {
		current := filterItems(slices.Sorted(maps.Keys(m.excuseEnds)), func(excuse string) bool { return l.sendTime < m.excuseEnds[excuse] })
		excuses := filterItems(current, func(excuse string) bool { return m.coversRevocation(excuse, l.revocation) })
		isExcused = isExcused && len(excuses) > 0
		switch {
		case len(excuses) > 0:
			r.report.Excuses[excuses[0]]++
			r.oracle.excusedLeaks[m] = l
		case r.recovery.rollbackStep != 0:
			// A machine with an excuse may have lost its table. Its resync then lacks an earlier revocation if that is lost.
			holdsVersion := len(current) == 0 && slices.Contains(l.revocation.holders, m) && m.tableLossStep < l.revocation.enforcedStep
			r.oracle.deferredLeaks[suspect{m, l.sender, l.receiver, l.flow, l.revocation, holdsVersion}] = l
		default:
			r.reportViolation(checkRevokedPackets, "%s", l)
		}
	}
	return isExcused
}

// checkRevokedTokens sends a write with each revoked token to each member.
func (r *run) checkRevokedTokens() {
	if r.recovery.rollbackStep != 0 {
		return // The checkpoint repeats this check once it knows that no commit was lost.
	}
	for _, token := range r.oracle.revokedTokens {
		for _, member := range filterItems(r.listMembers(), (*replica).isResponsive) {
			revoked, err := member.NewClient(token.secret)
			if !r.requireSuccess(err) {
				return
			}
			r.report.Counts["revoked_token_requests"]++
			err = r.callWithTimeout(enforcementWait, func(ctx context.Context) error {
				_, err := revoked.Commit(ctx, r.ledger.buildMarker("", 1)...)
				return err
			})
			if err == nil {
				r.reportViolation(checkRevokedTokens, "%s accepted the token that version %d revoked", member.Name, token.write.version)
			}
		}
	}
}

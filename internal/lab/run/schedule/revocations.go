package schedule

import (
	"context"
	"fmt"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

// A revocation is a saved change after which some deliveries are forbidden.
type revocation struct {
	description string
	forbids     func(delivery) bool
	// Scope.Resources also serves the answers that cover a whole tenant.
	oracle.Scope
	// A later change to movedPort or to the fenced host can allow the deliveries again.
	movedPort *oracle.Resource
	// awaitsOnlyGateways means that the answer "enforced" promises nothing about the receiver of a packet.
	awaitsOnlyGateways bool

	write *write
	// enforcedTime is when the product first called the change enforced, or 0. enforcedBy names that answer.
	enforcedTime time.Duration
	enforcedBy   string
	// holders holds the machines that had applied the version at enforcedStep.
	holders      []*machine
	enforcedStep int
}

func newDeletion(resources []*oracle.Resource) *revocation {
	return &revocation{
		Scope: oracle.Scope{Resources: resources}, forbids: func(d delivery) bool { return slices.ContainsFunc(resources, d.flow.DependsOn) },
	}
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
	if l.revocation.awaitsOnlyGateways {
		return []*machine{l.sender}
	}
	// A gateway evaluates no rules.
	isRuleOfReceiver := l.flow.IsInbound && l.revocation.movedPort == nil && !slices.ContainsFunc(l.revocation.Resources, l.flow.Permissions[0].BelongsTo)
	if l.bypassesSender || l.revocation.FencedHostName != "" || l.sender == l.receiver || isRuleOfReceiver {
		return []*machine{l.receiver}
	}
	return []*machine{l.sender, l.receiver}
}

// A suspect is a machine that leaks a revocation without an exemption of its own.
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

// observations holds what the product has promised, and what the probes have shown.
type observations struct {
	revocations   []*revocation
	revokedTokens []revokedToken
	// hasUnknownUnfence means that a host_unfence may still commit at any time.
	hasUnknownUnfence bool
	// exemptLeaks holds the latest leak of each machine that has an exemption.
	exemptLeaks map[*machine]leak
	// deferredLeaks holds the leaks that a lost commit may explain, until the next checkpoint.
	deferredLeaks map[suspect]leak
	// deliveryTimes holds the injection time of each flow's latest delivered packet.
	deliveryTimes map[*flow]time.Duration
	// reportedClones holds the clones that the API has reported.
	reportedClones map[*machine]bool
}

func newObservations() observations {
	return observations{
		exemptLeaks: map[*machine]leak{}, deferredLeaks: map[suspect]leak{},
		deliveryTimes: map[*flow]time.Duration{}, reportedClones: map[*machine]bool{},
	}
}

func (r *run) addRevocation(v *revocation, saved *write) {
	v.write = saved
	r.observations.revocations = append(r.observations.revocations, v)
	r.logDetail("version %d is %s", saved.version, v.description)
}

// withdrawRevocations forgets revocations before a change that can allow their packets again.
func (r *run) withdrawRevocations(isWithdrawn func(*revocation) bool) {
	r.evaluateDeliveries()
	r.observations.revocations = slices.DeleteFunc(r.observations.revocations, isWithdrawn)
}

func (r *run) listRevocations(tenant *oracle.Resource) []*revocation {
	return filterItems(r.observations.revocations, func(v *revocation) bool {
		return slices.ContainsFunc(v.Resources, func(x *oracle.Resource) bool { return x.BelongsTo(tenant) })
	})
}

func (r *run) listPendingRevocations() []*revocation {
	return filterItems(r.observations.revocations, func(v *revocation) bool { return v.enforcedTime == 0 && !v.write.isLost })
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

func (r *run) evaluateDeliveries() {
	for _, d := range r.prober.takeDeliveries() {
		r.evaluateDelivery(d)
	}
}

func (r *run) evaluateDelivery(d delivery) {
	r.report.Counts["delivered_packets"]++
	if !d.bypassesSender {
		r.observations.deliveryTimes[d.flow] = d.sendTime
	}
	if d.flow.IsInbound {
		r.report.Counts["delivered_inbound_packets"]++
	}
	if d.sender == d.receiver {
		d.receiver.localFlows[d.flow] = true
	} else if !d.bypassesSender && !d.flow.IsInbound {
		d.sender.exchangeTimes[d.receiver], d.receiver.exchangeTimes[d.sender] = d.sendTime, d.sendTime
	}
	if d.flow.onlyMachine != nil {
		r.evaluateCanary(d)
		return
	}
	isExempt := false
	for _, v := range r.observations.revocations {
		if v.enforcedTime != 0 && v.enforcedTime <= d.sendTime && !isExempt && v.forbids(d) {
			isExempt = r.evaluateLeak(leak{delivery: d, revocation: v})
		}
	}
}

// evaluateLeak reports whether every machine that should have dropped the packet has an exemption.
func (r *run) evaluateLeak(l leak) (isExempt bool) {
	isExempt = true
	for _, m := range l.listOutdatedMachines() {
		current := m.exemptions.ListCurrent(l.sendTime)
		exemptions := filterItems(current, func(name string) bool { return m.exemptions.CoversRevocation(name, l.revocation.enforcedTime) })
		isExempt = isExempt && len(exemptions) > 0
		switch {
		case len(exemptions) > 0:
			r.report.Exemptions[exemptions[0]]++
			r.observations.exemptLeaks[m] = l
		case r.recovery.rollbackStep != 0:
			// A machine with an exemption may have lost its table. Its resync then lacks an earlier revocation if that is lost.
			holdsVersion := len(current) == 0 && slices.Contains(l.revocation.holders, m) && m.tableLossStep < l.revocation.enforcedStep
			r.observations.deferredLeaks[suspect{m, l.sender, l.receiver, l.flow, l.revocation, holdsVersion}] = l
		default:
			r.reportViolation(checkRevokedPackets, "%s", l)
		}
	}
	return isExempt
}

// checkRevokedTokens sends a write with each revoked token to each member.
func (r *run) checkRevokedTokens() {
	if r.recovery.rollbackStep != 0 {
		return // The checkpoint repeats this check once it knows that no commit was lost.
	}
	for _, token := range r.observations.revokedTokens {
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

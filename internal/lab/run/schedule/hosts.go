package schedule

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/pki"
)

// Ways in which an enrollment ends.
const (
	enrollmentComplete = "enroll"
	// enrollmentRevoked must fail.
	enrollmentRevoked = "enroll with a revoked token"
	// enrollmentLost is committed, but the machine does not get the credentials.
	enrollmentLost = "enroll and lose the result"
)

func (r *run) attemptEnrollment(m *machine) {
	_ = r.enrollMachine(m, drawChoice(r.random, []choice[string]{{8, enrollmentComplete}, {1, enrollmentRevoked}, {1, enrollmentLost}}))
}

// enrollMachine enrolls m with a new join token for its host.
func (r *run) enrollMachine(m *machine, kind string) error {
	secret := client.NewTokenSecret()
	token := client.Token{
		Name: r.policy.allocateName("token"), Role: client.RoleJoin, Host: m.HostName,
		ExpiresAt: time.Now().Add(time.Hour), SecretHash: client.HashTokenSecret(secret),
	}
	operations := []client.Operation{{Type: client.OperationTokenCreate, Token: &token}}
	if kind == enrollmentRevoked {
		operations = append(operations, client.Operation{Type: client.OperationTokenDelete, Name: token.Name})
	}
	if _, err := r.commitOperations(operations...); err != nil {
		return err
	}
	// After a decommissioning, the enrollment registers a new host that is not fenced.
	r.withdrawRevocations(func(v *revocation) bool { return v.FencedHostName == m.HostName })
	requestTime := clock.Now()
	err := r.callWritable(kind, m.String(), func(ctx context.Context, member *replica) error {
		if kind == enrollmentLost {
			return m.Enroll(ctx, member.Replica, secret, filepath.Join(m.Directory, token.Name))
		}
		return m.Enroll(ctx, member.Replica, secret, m.GetCredentialsDirectory())
	})
	if kind != enrollmentRevoked {
		r.exemptClonesAfterEnrollment(m, requestTime, err)
	}
	if err != nil || kind == enrollmentLost {
		return err
	}
	if kind == enrollmentRevoked {
		r.reportViolation(checkRevokedTokens, "%s enrolled with the revoked token %s", m, token.Name)
	}
	credentials, err := pki.LoadCredentials(m.GetCredentialsDirectory())
	if !r.requireSuccess(err) {
		return err
	}
	r.prober.clusterTag.Store(packet.NewClusterTag(pki.GetClusterHash(credentials.GetCertificate())))
	if hostID := credentials.Identity().ID; hostID != m.hostID {
		r.stopNodes(stopByKill, m.node)
		m.hostID, m.registeredStep, m.image = hostID, r.stepIndex, nil
		m.discardTable(r.stepIndex)
	}
	m.isInstalled, m.declaration = true, nil
	return nil
}

func (r *run) eraseMachine(m *machine) {
	r.eraseNode(m.node)
	m.discardTable(r.stepIndex)
}

// discardTable records that m can no longer use its table, so it needs no exemption.
func (m *machine) discardTable(stepIndex int) {
	m.forgetTable(stepIndex)
	m.exemptions.ListedTime = 0
	for _, exemption := range []string{oracle.ExemptionDeclaredStopped, oracle.ExemptionForgottenMachine, oracle.ExemptionTableRollback} {
		m.exemptions.End(exemption, clock.Now())
	}
}

func (r *run) reinstallUntilEnrolled(m *machine) {
	r.waitUntil(checkConvergence, func(context.Context) error {
		r.eraseMachine(m)
		return r.enrollMachine(m, enrollmentComplete)
	})
	r.startNode(m.node)
}

// planReinstallation enrolls a machine again, after the loss of its disk or only of its credentials.
func (r *run) planReinstallation() procedure {
	m := r.pickMachine()
	eraseFiles := func() {
		if r.drawChance(0.6) {
			r.eraseMachine(m)
			return
		}
		r.stopNodes(stopByTerminate, m.node)
		r.logAction("erase credentials", "%s", m)
		r.requireSuccess(errors.Join(m.Kill(), os.RemoveAll(m.GetCredentialsDirectory())))
		r.exemptUnmarkedRollback(m)
		m.isInstalled, m.hasDamagedConfiguration = false, false
	}
	if r.drawChance(0.25) {
		return procedure{func() { _ = r.enrollMachine(m, enrollmentLost) }, func() { r.revokeOn(m) }}
	}
	return procedure{eraseFiles, func() { r.attemptEnrollment(m) }, func() { r.bootMachine(m) }, func() { r.revokeOn(m) }}
}

func (r *run) planHostAddition() procedure {
	m := r.addMachine(r.policy.allocateName("host"))
	moveNetwork := func() {
		if network := pickItem(r.random, r.policy.listActive(client.OperationNetworkDelete, nil)); network != nil {
			for _, port := range r.policy.listActive(client.OperationPortDelete, network) {
				r.movePort(port, m.HostName)
			}
		}
	}
	return procedure{func() { r.attemptEnrollment(m) }, func() { r.bootMachine(m) }, moveNetwork}
}

// planMachineReplacement gives a host another machine at another address. The former one may keep running, or return.
func (r *run) planMachineReplacement() procedure {
	former := r.pickMachine()
	successor := r.addMachine(former.HostName)
	declareStopped := func() {
		operation := client.Operation{
			Type: client.OperationHostUpdate, Name: former.HostName, TunnelAddress: successor.IP.String(), FormerMachineStopped: true,
		}
		others := slices.DeleteFunc(r.listMachines(former.HostName), func(m *machine) bool { return m.IP == successor.IP })
		r.declareStopped(others, func() (*write, error) { return r.commitOperations(operation) })
		successor.declaration = nil
	}
	steps := procedure{
		func() { r.stopNodes(r.drawStopMethod(), former.node) }, declareStopped,
		func() { r.attemptEnrollment(successor) }, func() { r.bootMachine(successor) },
		func() { r.revokeOn(former) }, func() { r.bootMachine(former) },
	}
	// An operator who reuses a name by mistake starts with the enrollment.
	return steps[pickItem(r.random, []int{0, 0, 1, 2}):]
}

// declareStopped calls commit, which declares the machines stopped.
func (r *run) declareStopped(machines []*machine, commit func() (*write, error)) {
	r.evaluateDeliveries()
	requestTime := clock.Now()
	saved, err := commit()
	if isRefused(err) {
		return
	}
	for _, m := range machines {
		if m.hostID != 0 && !m.exemptions.IsOpen(oracle.ExemptionDeclaredStopped) && !r.recovery.isForgotten(m) && m.declaration == nil {
			m.declaration = saved
		}
		m.isRetired, m.canary = true, nil
		m.recordDeclaration(requestTime)
	}
}

func (r *run) planHostRetirement() procedure {
	m := r.pickMachine()
	steps := procedure{
		func() { r.stopNodes(r.drawStopMethod(), m.node) }, func() { r.evacuateHost(m.HostName) }, r.idleRandomly,
		func() { _, _ = r.fenceHost(client.OperationHostFence, m) },
	}
	if r.drawChance(0.2) {
		return append(steps[1:], r.makeChange, func() { _ = r.unfenceHost(m.HostName) })
	}
	decommissionHost := func() {
		r.declareStopped(r.listMachines(m.HostName), func() (*write, error) { return r.fenceHost(client.OperationHostDecommission, m) })
	}
	return append(steps[r.random.IntN(2):], decommissionHost, func() { r.revokeOn(m) }, func() { r.bootMachine(m) })
}

func (r *run) evacuateHost(hostName string) {
	var ports []client.HostPort
	_ = r.callWritable("evacuate", hostName, func(ctx context.Context, member *replica) (err error) {
		ports, err = member.Client.ListHostPorts(ctx, hostName)
		return err
	})
	for _, m := range r.listMachines(hostName) {
		m.isRetired, m.canary = true, nil
	}
	var operations []client.Operation
	for _, port := range ports {
		r.withdrawRevocations(func(v *revocation) bool { return v.movedPort != nil && v.movedPort.Deletion.Name == port.Name })
		operations = append(operations,
			client.Operation{Type: client.OperationPortMove, Tenant: port.Tenant, Name: port.Name, Host: r.pickHostName(hostName)})
	}
	if len(operations) == 0 {
		return
	}
	if _, err := r.commitOperations(operations...); err != nil && !isRefused(err) {
		for _, x := range r.policy.resources {
			x.HasUnknownPlacement = true
		}
	}
}

// fenceHost commits a fence or a decommissioning, after which no other machine may accept the host's packets.
// A fenced machine is not trusted, so the prober also sends tunnel packets from the address of m.
func (r *run) fenceHost(operationType string, m *machine) (*write, error) {
	for _, other := range r.listMachines(m.HostName) {
		other.canary = nil
	}
	r.requireSuccess(r.prober.addTunnelSender(m))
	v := &revocation{Scope: oracle.Scope{FencedHostName: m.HostName}, forbids: func(d delivery) bool {
		return d.sender.HostName == m.HostName && d.receiver.HostName != m.HostName && !r.observations.hasUnknownUnfence
	}}
	err := r.commitRevocation(v, client.Operation{Type: operationType, Name: m.HostName})
	return v.write, err
}

func (r *run) unfenceHost(hostName string) error {
	r.withdrawRevocations(func(v *revocation) bool { return v.FencedHostName == hostName })
	_, err := r.commitOperations(client.Operation{Type: client.OperationHostUnfence, Name: hostName})
	if err != nil && !isRefused(err) {
		r.observations.hasUnknownUnfence = true
	}
	return err
}

// planClone boots a copy of a machine, with its credentials and its address.
func (r *run) planClone() procedure {
	original := r.pickMachine()
	bootClone := func() {
		if !original.isInstalled || original.hasDamagedConfiguration {
			return
		}
		clone := r.trackMachine(original.Clone())
		if clone == nil {
			return
		}
		r.logAction("clone", "%s from %s", clone, original)
		clone.isInstalled, clone.original = true, original
		clone.hostID, clone.registeredStep = original.hostID, original.registeredStep
		original.wasCloned = true
		r.bootMachine(clone)
	}
	return procedure{bootClone, r.injectFault, func() { r.revokeOn(original) }}
}

// exemptClonesAfterEnrollment follows an enrollment of enrolled with the result err, which declares every other machine at its
// address stopped. An original needs no exemption, because the schedules copy files, and such a copy never acknowledges.
func (r *run) exemptClonesAfterEnrollment(enrolled *machine, requestTime time.Duration, err error) {
	for _, m := range r.machines {
		if m.original != nil && m.IP == enrolled.IP && !isRefused(err) {
			m.recordDeclaration(requestTime)
		}
	}
}

package schedule

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/wire/pki"
)

// bootDuration covers a switch's wait for a replica before it forwards by its stored table.
const bootDuration = 1300 * time.Millisecond

// A machine runs a switch. A host is a name in the cluster, and can have had several machines.
type machine struct {
	*deployment.Switch
	*node
	// hostID is that of the machine's certificate, and registeredStep is when it first got that id.
	hostID                uint64
	registeredStep        int
	hasDamagedCertificate bool
	// original is the machine of which this one is a clone, or nil.
	original *machine
	// isRetired means that the schedule places no more ports on the machine's host.
	isRetired bool
	// declaration is the saved change that declared the machine stopped, or nil.
	declaration *write
	// excuseEnds holds the time at which each excuse for an outdated table has ended or will end.
	excuseEnds map[string]time.Duration
	// tableLossStep is the last step that may have destroyed the stored table.
	tableLossStep int
	canary        *canary
	// localFlows holds the flows that the machine has delivered between two of its own ports.
	localFlows map[*flow]bool
}

func (m *machine) String() string { return fmt.Sprintf("%s (%s, %s)", m.Name, m.HostName, m.IP) }

func (m *machine) beginExcuse(excuse string) { m.excuseEnds[excuse] = math.MaxInt64 }

func (m *machine) endExcuse(excuse string) {
	m.excuseEnds[excuse] = min(m.excuseEnds[excuse], clock.Now())
}

func (m *machine) hasExcuse(excuse string) bool { return m.excuseEnds[excuse] == math.MaxInt64 }

func (m *machine) forgetTable(stepIndex int) { m.canary, m.tableLossStep = nil, stepIndex }

// addMachine returns nil if the run has failed.
func (r *run) addMachine(hostName string) *machine {
	return r.trackMachine(r.deployment.AddSwitch(hostName))
}

func (r *run) trackMachine(s *deployment.Switch, err error) *machine {
	if !r.requireSuccess(err) {
		return nil
	}
	m := &machine{Switch: s, node: &node{server: s.Server}, excuseEnds: map[string]time.Duration{}, localFlows: map[*flow]bool{}}
	r.machines = append(r.machines, m)
	r.prober.addMachine(m)
	return m
}

func (r *run) listMachines(hostName string) []*machine {
	return filterItems(r.machines, func(m *machine) bool { return m.HostName == hostName })
}

func (r *run) listMachinesInService() []*machine {
	return filterItems(r.machines, func(m *machine) bool { return m.isInstalled && !m.isRetired && m.original == nil })
}

// pickPreferred returns one of preferred, or any machine that is no clone if preferred is empty.
func (r *run) pickPreferred(preferred []*machine) *machine {
	if len(preferred) == 0 {
		preferred = filterItems(r.machines, func(m *machine) bool { return m.original == nil })
	}
	return pickItem(r.random, preferred)
}

func (r *run) pickMachine() *machine { return r.pickPreferred(r.listMachinesInService()) }

// pickTargetMachine prefers a machine that may miss the next change.
func (r *run) pickTargetMachine() *machine {
	return r.pickPreferred(filterItems(r.machines, func(m *machine) bool { return m.isInstalled && m.impairedStep >= r.stepIndex }))
}

func (r *run) pickHostName(excludedName string) string {
	return r.pickPreferred(filterItems(r.listMachinesInService(), func(m *machine) bool { return m.HostName != excludedName })).HostName
}

// bootMachine starts m, and usually lets it reach the point where it forwards.
func (r *run) bootMachine(m *machine) {
	if !m.isInstalled || m.IsRunning() {
		return
	}
	r.startNode(m.node)
	if r.drawChance(0.85) {
		r.waitForBoot(m)
	}
}

func (r *run) waitForBoot(m *machine) {
	_ = r.pollUntil(m.startTime+bootDuration-clock.Now(), m.CheckReady)
	r.prober.probeNow()
}

// enrollMachine enrolls m with a new join token for its host. With revokesToken, that must fail.
func (r *run) enrollMachine(m *machine, revokesToken bool) error {
	secret := client.NewTokenSecret()
	token := client.Token{
		Name: r.policy.allocateName("token"), Role: client.RoleJoin, Host: m.HostName,
		ExpiresAt: time.Now().Add(time.Hour), SecretHash: client.HashTokenSecret(secret),
	}
	operations := []client.Operation{{Type: client.OperationTokenCreate, Token: &token}}
	if revokesToken {
		operations = append(operations, client.Operation{Type: client.OperationTokenDelete, Name: token.Name})
	}
	if _, err := r.commitOperations(operations...); err != nil {
		return err
	}
	// After a decommissioning, the enrollment registers a new host that is not fenced.
	r.withdrawRevocations(func(v *revocation) bool { return v.fencedHostName == m.HostName })
	err := r.callWritable("enroll", m.String(), func(ctx context.Context, member *replica) error { return m.Enroll(ctx, member.Replica, secret) })
	if err != nil {
		return err
	}
	if revokesToken {
		r.reportViolation(checkRevokedTokens, "%s enrolled with the revoked token %s", m, token.Name)
	}
	credentials, err := pki.LoadCredentials(filepath.Join(m.DataDirectory, deployment.CredentialsDirectory))
	if !r.requireSuccess(err) {
		return err
	}
	if hostID := credentials.Identity().ID; hostID != m.hostID {
		r.stopNodes(stopByKill, m.node)
		m.hostID, m.registeredStep, m.image = hostID, r.stepIndex, nil
		m.forgetTable(r.stepIndex)
	}
	m.isInstalled, m.declaration = true, nil
	return nil
}

func (r *run) eraseMachine(m *machine) {
	r.eraseNode(m.node)
	m.hasDamagedCertificate = false
	m.forgetTable(r.stepIndex)
	for _, excuse := range []string{excuseDeclaredStopped, excuseForgottenMachine, excuseTableRollback} {
		m.endExcuse(excuse)
	}
}

func (r *run) reinstallUntilEnrolled(m *machine) {
	r.waitUntil(checkConvergence, func(context.Context) error {
		r.eraseMachine(m)
		return r.enrollMachine(m, false)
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
		r.requireSuccess(errors.Join(m.Kill(), os.RemoveAll(filepath.Join(m.DataDirectory, deployment.CredentialsDirectory))))
		m.isInstalled, m.hasDamagedConfiguration, m.hasDamagedCertificate = false, false, false
	}
	return procedure{eraseFiles, func() { _ = r.enrollMachine(m, r.drawChance(0.2)) }, func() { r.bootMachine(m) }, func() { r.revokeOn(m) }}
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
	return procedure{func() { _ = r.enrollMachine(m, false) }, func() { r.bootMachine(m) }, moveNetwork}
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
		func() { _ = r.enrollMachine(successor, r.drawChance(0.1)) }, func() { r.bootMachine(successor) },
		func() { r.revokeOn(former) }, func() { r.bootMachine(former) },
	}
	// An operator who reuses a name by mistake starts with the enrollment.
	return steps[pickItem(r.random, []int{0, 0, 1, 2}):]
}

// declareStopped calls commit, which declares the machines stopped.
func (r *run) declareStopped(machines []*machine, commit func() (*write, error)) {
	r.judgeDeliveries()
	saved, err := commit()
	if isRefused(err) {
		return
	}
	for _, m := range machines {
		if m.hostID != 0 && !m.hasExcuse(excuseDeclaredStopped) && !r.recovery.isForgotten(m) && m.declaration == nil {
			m.declaration = saved
		}
		m.isRetired, m.canary = true, nil
		m.beginExcuse(excuseDeclaredStopped)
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
		r.withdrawRevocations(func(v *revocation) bool { return v.movedPort != nil && v.movedPort.deletion.Name == port.Name })
		operations = append(operations,
			client.Operation{Type: client.OperationPortMove, Tenant: port.Tenant, Name: port.Name, Host: r.pickHostName(hostName)})
	}
	if len(operations) == 0 {
		return
	}
	if _, err := r.commitOperations(operations...); err != nil && !isRefused(err) {
		for _, x := range r.policy.resources {
			x.hasUnknownPlacement = true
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
	v := &revocation{fencedHostName: m.HostName, forbids: func(d delivery) bool {
		return d.sender.HostName == m.HostName && d.receiver.HostName != m.HostName && !r.oracle.hasUnknownUnfence
	}}
	err := r.commitRevocation(v, client.Operation{Type: operationType, Name: m.HostName})
	return v.write, err
}

func (r *run) unfenceHost(hostName string) error {
	r.withdrawRevocations(func(v *revocation) bool { return v.fencedHostName == hostName })
	_, err := r.commitOperations(client.Operation{Type: client.OperationHostUnfence, Name: hostName})
	if err != nil && !isRefused(err) {
		r.oracle.hasUnknownUnfence = true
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
		clone.beginExcuse(excuseClone)
		original.beginExcuse(excuseClone)
		r.bootMachine(clone)
	}
	return procedure{bootClone, r.injectFault, func() { r.revokeOn(original) }}
}

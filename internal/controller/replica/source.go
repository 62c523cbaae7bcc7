package replica

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

// targetSource implements reconciler.Source.
type targetSource struct{ *Replica }

func (s targetSource) CheckSupersession() error { return s.node.CheckSupersession() }

func (s targetSource) ReadTarget(hostID uint64, read func(reconciler.Target) error) error {
	for {
		var compileSegments func()
		var err error
		s.reads.targetReads.runRead(func() {
			err = s.readHostLocked(hostID, func(target reconciler.Target) error {
				if compileSegments = s.compiler.PlanCompilation(hostID); compileSegments != nil {
					return nil
				}
				target.Segments = s.compiler.ListSegments(hostID)
				return read(target)
			})
		})
		if compileSegments == nil {
			return err
		}
		compileSegments()
	}
}

func (s targetSource) ReadHost(hostID uint64, read func(reconciler.Target) error) (err error) {
	s.readForSwitch(func() { err = s.readHostLocked(hostID, read) })
	return err
}

func (s targetSource) readHostLocked(hostID uint64, read func(reconciler.Target) error) error {
	if err := s.CheckSupersession(); err != nil {
		return err
	}
	if s.state.IsReplayOnly() {
		return errReplayOnly
	}
	var enrolledVersion uint64
	var hasEnrolledAgain bool
	installation, _ := s.state.GetInstallation(hostID)
	if host := s.state.GetHostByID(hostID); host != nil {
		enrolledVersion = max(host.CreatedVersion, host.EnrolledVersion)
		hasEnrolledAgain = host.EnrolledVersion > installation.Version
	}
	return read(reconciler.Target{
		Version:          s.state.Version(),
		CommitProof:      s.commitProof,
		TunnelAddress:    getTunnelAddress(s.state, hostID),
		EnrolledVersion:  enrolledVersion,
		Installation:     installation,
		HasEnrolledAgain: hasEnrolledAgain,
		IsHeld:           s.state.IsRestoreHeld(),
		FeatureLevel:     s.state.FeatureLevel(),
	})
}

// getTunnelAddress returns an invalid address if the host is not registered.
func getTunnelAddress(state *intent.State, hostID uint64) netip.AddrPort {
	if host := state.GetHostByID(hostID); host != nil {
		return host.TunnelAddress
	}
	return netip.AddrPort{}
}

func (s targetSource) HasUnfencedHost(tunnelAddress netip.AddrPort) (exists bool) {
	s.readForSwitch(func() {
		host := s.state.FindHostByAddress(tunnelAddress)
		exists = host != nil && !host.Fenced
	})
	return exists
}

func (s targetSource) WaitCurrent(ctx context.Context) error {
	if err := s.node.WaitReady(ctx); err != nil {
		return err
	}
	return s.waitForRaise(ctx)
}

// relayLeaderTimeout covers several of the leader's heartbeats and reports.
const relayLeaderTimeout = 500 * time.Millisecond

// HasLeader checks a relay's contact with the leader, because Raft lets only a voter forget a silent one.
func (s targetSource) HasLeader() bool {
	leader := s.node.GetStatus().Leader
	return leader != "" && (!s.IsRelay() || time.Since(s.transport.GetContactTime(leader)) < relayLeaderTimeout)
}

func (s targetSource) GetConfirmedTime() time.Time { return s.node.GetConfirmedTime() }

func (s targetSource) GetQuorumContactTime() time.Time { return s.node.GetQuorumContactTime() }

// VerifyCommitProof judges a mismatch only by a state that became current after the Hello, because this replica may
// lag, or have a history that the majority has abandoned.
func (s targetSource) VerifyCommitProof(ctx context.Context, commitProof []byte) error {
	if s.findDivergence(commitProof) == nil {
		return nil
	}
	if err := s.WaitCurrent(ctx); err != nil {
		return err
	}
	return s.findDivergence(commitProof)
}

func (s targetSource) findDivergence(commitProof []byte) error {
	compare := func() (relation commitProofRelation) {
		s.readForSwitch(func() { relation = s.compareCommitProof(commitProof) })
		return relation
	}
	// The admission request has usually delivered the proof, so that the Hello need not take the lock of Raft.
	if s.commitProofs.isObserved(commitProof) && compare() == commitProofMatches {
		return nil
	}
	if err := s.observeCommitProof(commitProof); err != nil {
		return fmt.Errorf("%w: %w", reconciler.ErrDiverged, err)
	}
	if relation := compare(); relation == commitProofAhead || relation == commitProofDiverged {
		return reconciler.ErrDiverged
	}
	return nil
}

func (s targetSource) GetRegistration(machine intent.Machine, hello *protocol.Hello) (registration reconciler.Registration) {
	s.readForSwitch(func() { registration = s.getRegistrationLocked(machine, hello) })
	return registration
}

func (s targetSource) getRegistrationLocked(machine intent.Machine, hello *protocol.Hello) reconciler.Registration {
	if s.state.Version() == 0 {
		s.earlyMachines.Store(machine.HostID, machine)
	}
	switch {
	case s.state.IsRegistered(machine):
		if restore, _ := s.state.GetLastRestore(); isHostFromBackup(restore, s.state.GetHostByID(machine.HostID)) {
			s.hasFormerSwitchDialed.Store(true)
		}
		return reconciler.Registered
	case s.wasDeclaredStopped(machine, hello.Version, hello.CommitProof):
		if hello.Version > s.state.Version() {
			return reconciler.RetiredIfCurrent
		}
		return reconciler.Retired
	case s.state.IsForgotten(machine, hello.Version, len(hello.Segments) > 0):
		return reconciler.Forgotten
	default:
		return reconciler.Unregistered
	}
}

func (s targetSource) ReportMachineFault(fault intent.MachineFault) {
	s.machines.reportMachineFault(fault)
}

func (s targetSource) CommitMachineFaults(ctx context.Context, faults ...intent.MachineFault) error {
	return s.Replica.CommitMachineFaults(ctx, faults)
}

func (s targetSource) ReportTakeover(hostID, processID uint64) {
	s.machines.reportTakeover(hostID, processID)
}

func (s targetSource) ForwardQuery(ctx context.Context, replicaName string, hostID uint64, request *protocol.DiagnosticRequest) (
	*protocol.DiagnosticResponse, error,
) {
	return s.forwardQuery(ctx, replicaName, hostID, request)
}

func (s targetSource) ListSwitchAddresses() map[string]string {
	addresses := map[string]string{}
	for _, member := range s.node.GetMembers() {
		if member.Voter || member.Relay && member.ID != 0 {
			addresses[s.getTrackerName(member.Name)] = member.SwitchAddress
		}
	}
	return addresses
}

// getTrackerName returns the name by which package enforcement knows a replica.
func (r *Replica) getTrackerName(replicaName string) string {
	if replicaName == r.transport.Name() {
		return enforcement.LocalReplica
	}
	return replicaName
}

func (s targetSource) RenewCertificate(ctx context.Context, host pki.Identity, requestPEM []byte) ([]byte, error) {
	subject := pki.Subject{Identity: host, Lifetime: s.config.CertificateLifetime}
	err := s.Read(ctx, func(state *intent.State) error {
		registered := state.GetHostByID(host.ID)
		if registered == nil {
			return fmt.Errorf("%w: id=%d", ErrUnknownHost, host.ID)
		}
		subject.EnrolledVersion = max(registered.CreatedVersion, registered.EnrolledVersion)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return s.GetAuthority().SignRequest(requestPEM, subject)
}

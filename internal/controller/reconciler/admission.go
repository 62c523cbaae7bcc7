package reconciler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/zeebo/xxh3"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/protocol"
)

// ErrDiverged means that a switch has applied a version that the cluster has lost.
var ErrDiverged = errors.New("its table has a change that the cluster has lost")

var (
	errNotRegistered   = errors.New("host is not registered")
	errReplaced        = errors.New("the host opened another stream to this replica")
	errAhead           = errors.New("the switch is ahead of this replica")
	errProbeRequired   = errors.New("the switch process may have exited before the host's last enrollment")
	errNewInstallation = errors.New("the switch's installation is not recorded")
	errTableOutdated   = errors.New("the switch's table is outdated by state that this replica applied after the Hello")
)

// tableCheckInterval is the period at which the table of a switch that awaits its admission is compared with the local state.
const tableCheckInterval = time.Second

// synchronize admits the switch and sends it the difference between its table and its target.
func (s *session) synchronize(hello *protocol.Hello) error {
	r, d, source := s.reconciler, s.shard, s.reconciler.config.Source
	defer r.storm.recordHello()()
	d.mutex.Lock()
	d.sessions[s], s.isUnverified = struct{}{}, s.installationID != 0 && !r.hasCompleteReports.Load()
	d.scheduleCheck(s, 0)
	d.mutex.Unlock()
	if err := source.CheckSupersession(); err != nil {
		return err
	}
	if hello.DigestMismatch {
		r.metrics.digestMismatches.Inc()
	}
	// These two answers need no quorum, so they precede every wait for one.
	registration := source.GetRegistration(s.getMachine(), hello)
	if registration == Retired {
		return s.sendEmptyTable(hello)
	}
	acknowledgedVersion := r.config.Tracker.GetAppliedVersion(s.host.ID)
	isOutdated := hello.Version != 0 && hello.Version < acknowledgedVersion
	isReported := registration == Registered && s.reportOutdatedTable(acknowledgedVersion)
	watchContext, stopWatch := context.WithCancel(s.ctx)
	defer stopWatch()
	go s.watchTable(watchContext, hello, acknowledgedVersion, isReported)
	divergence := s.verifyTable(hello)
	if divergence != nil && !errors.Is(divergence, ErrDiverged) {
		return divergence
	}
	s.isDiverged = divergence != nil
	target, logs, err := s.attachToTarget(hello.Version)
	stopWatch()
	if errors.Is(err, errNotRegistered) {
		// A host that only dials from a wrong address has its last acknowledged table.
		return s.admitUnregistered(hello, (divergence != nil || isOutdated) && len(hello.Segments) > 0, err)
	}
	if divergence != nil {
		fault := s.newMachineFault(intent.ReasonDiverged, hello.Version)
		fault.CommitProofChecksum = xxh3.Hash(hello.CommitProof)
		source.ReportMachineFault(fault)
	}
	if err != nil {
		return err
	}
	r.recordProcess(s)
	if hello.CertificateRequest != nil {
		s.renewCertificate(hello.CertificateRequest)
	}
	if err := cmp.Or(divergence, checkCompatibility(hello, target)); err != nil {
		rejection := fmt.Errorf("%w: %w; its certificate expires at %s", errIncompatible, err, s.expiryTime.Load().Format(time.RFC3339))
		s.isRejected.Store(true)
		s.sendReplicaList() // The replicas may be replaced before its upgrade.
		return rejection
	}
	s.startLivenessChecks()
	if target.IsHeld {
		s.reportOutdatedTable(acknowledgedVersion) // The state may have been empty at the Hello, and no other Hello follows.
		s.send(&protocol.ReplicaMessage{Hold: &protocol.Hold{Reason: "a restore awaits its release"}})
	} else if err := s.sendDifference(hello, target, logs); err != nil {
		return err
	}
	s.sendReplicaList()
	return nil
}

// reportOutdatedTable tells a switch that its table precedes acknowledgedVersion, or the start of another installation.
// Unlike an acknowledgment, the latter survives the restart of all replicas.
func (s *session) reportOutdatedTable(acknowledgedVersion uint64) (isReported bool) {
	outdated := s.buildOutdatedMessage(acknowledgedVersion)
	if outdated != nil {
		s.send(&protocol.ReplicaMessage{Outdated: outdated})
	}
	return outdated != nil
}

// buildOutdatedMessage returns nil unless the table in the Hello is known to be outdated.
func (s *session) buildOutdatedMessage(acknowledgedVersion uint64) *protocol.Outdated {
	err := s.reconciler.config.Source.ReadHost(s.host.ID, func(target Target) error {
		if target.Installation.ID != s.installationID {
			acknowledgedVersion = max(acknowledgedVersion, target.Installation.Version)
		}
		return nil
	})
	if err == nil && s.helloVersion != 0 && s.helloVersion < acknowledgedVersion {
		return &protocol.Outdated{AcknowledgedVersion: acknowledgedVersion}
	}
	return nil
}

// watchTable ends the session if, before ctx ends, a new Hello would get an answer without a quorum that hello did not get. The state
// can still be loading at the Hello, and the wait for a quorum is unbounded. isReported is the result of reportOutdatedTable.
func (s *session) watchTable(ctx context.Context, hello *protocol.Hello, acknowledgedVersion uint64, isReported bool) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(tableCheckInterval):
		}
		registration := s.reconciler.config.Source.GetRegistration(s.getMachine(), hello)
		if registration == Retired || registration == Registered && !isReported && s.buildOutdatedMessage(acknowledgedVersion) != nil {
			s.cancel(errTableOutdated)
			return
		}
	}
}

// verifyTable consults the committed machine faults first, because they outlast the hashes that prove a divergence.
func (s *session) verifyTable(hello *protocol.Hello) error {
	r, d := s.reconciler, s.shard
	d.mutex.Lock()
	faults := d.faults[s.host.ID]
	d.mutex.Unlock()
	for _, fault := range faults {
		if fault.Reason == intent.ReasonDiverged && fault.CommitProofChecksum == xxh3.Hash(hello.CommitProof) {
			return fmt.Errorf("%w: version=%d", ErrDiverged, hello.Version)
		}
	}
	return r.config.Source.VerifyCommitProof(s.ctx, hello.CommitProof)
}

func checkCompatibility(hello *protocol.Hello, target Target) error {
	switch {
	case hello.Version > target.Version:
		return fmt.Errorf("it has version=%d, but the cluster's latest is %d", hello.Version, target.Version)
	case target.IsHeld:
		return hello.CheckFormats()
	default:
		return cmp.Or(checkFeatureLevel(hello.FeatureLevel, target.FeatureLevel), hello.CheckFormats())
	}
}

func checkFeatureLevel(switchLevel uint32, clusterLevel int) error {
	if int(switchLevel) < clusterLevel {
		return fmt.Errorf("it supports feature level %d, but the cluster has level %d: upgrade fabric-switch on this host",
			switchLevel, clusterLevel)
	}
	return nil
}

// attachToTarget makes s its host's session. It first confirms with a quorum that this replica is
// current if stale state could refuse the switch wrongly, or give it a table older than one that it
// has lost.
func (s *session) attachToTarget(installedVersion uint64) (target Target, logs []*updatelog.Log, err error) {
	source, contactVersion := s.reconciler.config.Source, installedVersion
	attach := func(minVersion uint64) error {
		for {
			if err := s.reportCopy(); err != nil { // Another installation can connect during the probe.
				return err
			}
			err := source.ReadTarget(s.host.ID, func(current Target) error {
				target = current
				if target.Version < minVersion {
					return errAhead
				}
				logs = s.reconciler.store.listLogs(target.Segments)
				return s.shard.attachSession(s, target, logs, min(contactVersion, target.Version))
			})
			isNewInstallation := errors.Is(err, errNewInstallation)
			if !isNewInstallation && !errors.Is(err, errProbeRequired) {
				return err
			}
			if err = s.checkProcessRuns(); err == nil && isNewInstallation {
				err = s.commitInstallation()
			}
			if err != nil {
				return err
			}
			contactVersion = target.Version
		}
	}
	hasLatestTable := installedVersion != 0 && installedVersion >= s.reconciler.config.Tracker.GetAppliedVersion(s.host.ID)
	if hasLatestTable {
		if err = attach(installedVersion); err == nil || errors.Is(err, errCertificateExpired) {
			return target, logs, err
		}
	}
	if err = source.WaitCurrent(s.ctx); err == nil {
		err = attach(0)
	}
	return target, logs, err
}

// attachSession needs a contactVersion that follows the host's last enrollment. A Hello can be delayed past an enrollment, and the
// stream of its exited process would make the new installation look like a copy.
func (d *shard) attachSession(s *session, target Target, logs []*updatelog.Log, contactVersion uint64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := cmp.Or(context.Cause(s.ctx), s.checkRegistration(target.TunnelAddress), s.checkCertificate(wallclock.Now())); err != nil {
		return err
	}
	if s.isNewInstallation(target) {
		return errNewInstallation
	}
	if s.installationID != 0 && contactVersion < target.EnrolledVersion {
		return errProbeRequired
	}
	if previous := d.attached[s.host.ID]; previous != nil {
		d.closeSession(previous, errReplaced)
	}
	d.attached[s.host.ID] = s
	d.scheduler.setSessionCount(len(d.attached))
	d.reconciler.metrics.switches.Inc()
	d.version, d.commitProof = target.Version, target.CommitProof
	s.sentVersion, s.contactVersion = target.Version, contactVersion
	s.isInFlight, s.isHeld = true, target.IsHeld
	if !s.isHeld {
		d.cursors.Subscribe(s.host.ID, s, logs)
	}
	return nil
}

// isNewInstallation reports whether s would acknowledge for a host whose table another machine may have. An equal id
// proves nothing after an enrollment, because a block-level clone has it too.
func (s *session) isNewInstallation(target Target) bool {
	canAcknowledge := !target.IsHeld && !s.isCopy && !s.isDiverged && int(s.featureLevel) >= target.FeatureLevel
	hasPredecessor := target.HasEnrolledAgain || target.Installation.Version != 0 && target.Installation.ID != s.installationID
	return canAcknowledge && hasPredecessor
}

func (s *session) commitInstallation() error {
	source := s.reconciler.config.Source
	if err := source.WaitCurrent(s.ctx); err != nil { // Without a quorum a proposal fails, and that would end the stream.
		return err
	}
	return source.CommitInstallation(s.ctx, s.host, s.installationID)
}

func (s *session) checkRegistration(registered netip.AddrPort) error {
	switch {
	case !registered.IsValid():
		return fmt.Errorf("%w: name=%q id=%d", errNotRegistered, s.host.Name, s.host.ID)
	case registered != s.tunnelAddress:
		return fmt.Errorf("%w with tunnel address %s: name=%q, expected %s", errNotRegistered, s.tunnelAddress, s.host.Name, registered)
	default:
		return nil
	}
}

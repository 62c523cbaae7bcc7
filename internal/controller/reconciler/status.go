package reconciler

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/wire/protocol"
)

// rejectionLifetime is how long a host counts as rejected after its last attempt. A running switch dials every second.
const rejectionLifetime = 5 * time.Second

// A streamStatus is what the tracker knows about a session.
type streamStatus struct {
	state     enforcement.StreamState
	diskState enforcement.DiskState
	detail    string
	isClosed  bool // See enforcement.Stream.
}

func isRejection(cause error) bool {
	return errors.Is(cause, errIncompatible) || errors.Is(cause, errCertificateExpired)
}

// setStatus reports a change of an attached session's state or disk state to the tracker. It ignores other sessions.
func (d *shard) setStatus(s *session, status streamStatus) {
	if (s.state != status.state || s.diskState != status.diskState) && d.attached[s.host.ID] == s {
		d.reportStatus(s, status)
	}
}

func (d *shard) reportStatus(s *session, status streamStatus) {
	s.streamStatus = status
	if s.state == enforcement.StreamState_REJECTED {
		d.rejectionTimes[s.host.ID] = time.Now()
	} else {
		delete(d.rejectionTimes, s.host.ID)
	}
	d.reconciler.config.Tracker.SetStream(&enforcement.Stream{
		HostId: s.host.ID, State: s.state, DiskState: s.diskState, Detail: s.detail, IsClosed: s.isClosed,
		FeatureLevel: s.featureLevel, SoftwareVersion: s.softwareVersion, ProcessId: s.processID,
		InstallationId: s.installationID, ContactVersion: s.contactVersion, HelloVersion: s.helloVersion,
		TunnelAddress: s.tunnelAddress.String(), IsUnverified: s.isUnverified, UnreachableAddresses: s.unreachableAddresses,
	})
}

// recordPeerReport ignores nil.
func (d *shard) recordPeerReport(s *session, report *protocol.PeerReport) {
	if report == nil {
		return
	}
	var addresses []string
	for _, text := range report.UnreachableAddresses[:min(len(report.UnreachableAddresses), protocol.MaxReportedPeerCount)] {
		if address, err := netip.ParseAddrPort(text); err == nil && address.Addr().Is4() {
			addresses = append(addresses, address.String())
		}
	}
	if !slices.Equal(addresses, s.unreachableAddresses) {
		s.unreachableAddresses = addresses
		d.reportStatus(s, s.streamStatus)
	}
}

// reportProgress shows a session as connected while its delta or probe makes progress. A switch that has rejected its
// previous resync stays rejected, because it will probably reject this one too.
func (d *shard) reportProgress(s *session) {
	if s.state > enforcement.StreamState_UNRESPONSIVE {
		return
	}
	if s.isHeld {
		d.setStatus(s, streamStatus{state: enforcement.StreamState_RESTORE_HOLD})
	} else if _, isRejected := d.rejectionTimes[s.host.ID]; !isRejected {
		d.setStatus(s, streamStatus{state: enforcement.StreamState_APPLYING, diskState: s.diskState})
	}
}

func (d *shard) expireRejections(now time.Time) {
	for hostID, rejectionTime := range d.rejectionTimes {
		if now.Sub(rejectionTime) > rejectionLifetime {
			delete(d.rejectionTimes, hostID)
			d.reconciler.config.Tracker.SetStream(&enforcement.Stream{HostId: hostID})
		}
	}
}

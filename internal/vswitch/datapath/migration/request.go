package migration

import (
	"net/netip"
	"slices"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
)

// A request is dropped beyond these numbers. Its sender repeats it.
const (
	maxSessionPortCount       = 4096
	maxPortSessionCount       = 16
	maxUnverifiedRequestCount = 256
)

// Membership lets the hosts of a cluster transfer entries when the sender's table cannot name the receiver.
// Its functions must be safe for concurrent use.
type Membership struct {
	// GetCredentials returns the host's credentials, which verify grants.
	GetCredentials func() (*pki.Credentials, error)
	// IsSynchronized reports whether the controller keeps the host's table current.
	IsSynchronized func() bool
	// RequestGrant asks the controller for the grant of a local port, and does not block. Any answer goes to Replicator.HandleGrant.
	RequestGrant func(networkID, portID uint64)
	// CheckGrantee asks the controller whether a host is registered and unfenced, and does not block. If so, Replicator.ConfirmGrantee follows.
	CheckGrantee func(portID uint64, tunnelAddress netip.AddrPort)
}

// A request asks for all entries of a port.
type request struct {
	portID uint64
	// requester has the request's source IP, and the UDP port at which that host receives.
	requester        netio.Address
	isPortPrivileged bool
	grant            pki.Grant
	tableVersion     uint64
	moveCount        uint64
	isFallback       bool
	isNotMirroring   bool
	pullID           uint16
	// needsProbe means that the request arrived on an unknown device. It is not answered.
	needsProbe bool
}

func newRequest(source Source, portID uint64, received *message) request {
	return request{
		portID: portID, requester: netio.Address{IP: source.IP, Port: received.tunnelPort}, isPortPrivileged: source.IsPortPrivileged,
		grant: received.grant, tableVersion: received.tableVersion, isFallback: received.isFallback,
		isNotMirroring: received.isNotMirroring, pullID: received.pullID, moveCount: received.moveCount,
	}
}

func (q *request) getTunnelAddress() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4(q.requester.IP), q.requester.Port)
}

// An authorization is what the table says about a requester.
type authorization uint8

const (
	requesterRefused authorization = iota
	// requesterUnknown means that the table does not say where the port went, or may predate a move to the requester.
	requesterUnknown
	// requesterConfirmed means that the table binds the port to the requester, which is not fenced.
	requesterConfirmed
)

// authorizeRequester compares a host that asks for the entries of portID with the table. It requires r.mutex.
// The binding is the requester's if that is confirmed, and otherwise zero. If hasGrant, the requester may be later than a binding to another host.
func (r *Replicator) authorizeRequester(portID uint64, requester netio.Address, hasGrant bool) (authorization, flowtable.Binding) {
	port := r.findPort(portID)
	for _, binding := range port.Bindings {
		switch {
		case !hasTunnelIP(binding, requester.IP) || binding.HostID == r.table.HostID():
		case binding.Fenced:
			return requesterRefused, flowtable.Binding{}
		case binding.TunnelAddress.Port() == requester.Port:
			return requesterConfirmed, binding
		}
	}
	isFenced := port.PreviousBinding.Fenced && hasTunnelIP(port.PreviousBinding, requester.IP)
	if isFenced || len(port.Bindings) > 0 && !r.isLocal(portID) && !hasGrant {
		return requesterRefused, flowtable.Binding{}
	}
	return requesterUnknown, flowtable.Binding{}
}

// handleRequest answers a requester that the table confirms. It answers an unknown one only if isVerified, and
// otherwise queues the request for verifyRequests. It requires r.mutex.
func (r *Replicator) handleRequest(received request, isVerified bool) error {
	result, binding := r.authorizeRequester(received.portID, received.requester, len(received.grant) > 0)
	needsPrivilegedPort := binding.HasPrivilegedTunnelPort || result == requesterUnknown && r.config.HasPrivilegedTunnelPort
	switch {
	case r.table == nil: // It is not yet known which ports have left.
	case result == requesterRefused || r.isClosed:
		return ErrUnexpected
	case needsPrivilegedPort && !received.isPortPrivileged:
		return ErrUnprivileged
	case result == requesterConfirmed:
		return r.answerRequest(received, true)
	case r.config.Membership == nil || r.isOutdated(received):
	case isVerified:
		// No version bounds the grants of a port without a record.
		return r.answerRequest(received, r.findLastVersion(received.portID) != 0)
	default:
		r.queueVerification(received)
	}
	return nil // The table may confirm the requester when it repeats the request.
}

// findLastVersion returns the last version at which this host knows portID to be local or unbound, or 0. It requires r.mutex.
func (r *Replicator) findLastVersion(portID uint64) uint64 {
	if r.findPort(portID).ID != 0 {
		return r.table.Version()
	}
	if departed := r.departures[portID]; departed != nil {
		return departed.lastVersion
	}
	return 0
}

// isOutdated reports whether the request lacks a grant that is later than what this host knows of the port. It requires r.mutex.
func (r *Replicator) isOutdated(received request) bool {
	return received.grant.GetVersion() <= r.findLastVersion(received.portID)
}

// queueVerification ignores a repetition, so that a host that is short of CPU time does not get more work. It requires r.mutex.
func (r *Replicator) queueVerification(received request) {
	isQueued := slices.ContainsFunc(r.unverifiedRequests, func(queued request) bool {
		return queued.portID == received.portID && queued.requester == received.requester && slices.Equal(queued.grant, received.grant)
	})
	if isQueued || len(r.unverifiedRequests) == maxUnverifiedRequestCount {
		return
	}
	r.unverifiedRequests = append(r.unverifiedRequests, received)
	if len(r.unverifiedRequests) == 1 {
		r.running.Go(r.verifyRequests)
	}
}

// verifyRequests runs until r.unverifiedRequests is empty. A forwarding worker must not spend its time on signatures.
func (r *Replicator) verifyRequests() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.unverifiedRequests) > 0 {
		next := r.unverifiedRequests[0]
		r.mutex.Unlock()
		err := r.verifyRequest(&next)
		isSynchronized := r.config.Membership.IsSynchronized()
		r.mutex.Lock()
		// A synchronized host learns of a move by itself, so not even a host of the cluster can read a port that is bound.
		if err == nil && next.needsProbe {
			r.config.Probe(next.requester)
		} else if err == nil && (!isSynchronized || len(r.findPort(next.portID).Bindings) == 0) {
			r.handleVerifiedRequest(next, isSynchronized)
		}
		r.unverifiedRequests = r.unverifiedRequests[1:]
	}
	r.unverifiedRequests = nil
}

func (r *Replicator) verifyRequest(received *request) error {
	credentials, err := r.config.Membership.GetCredentials()
	if err != nil {
		return err
	}
	return credentials.VerifyGrant(received.grant, received.portID, received.getTunnelAddress())
}

// answerRequest completes the requester's pull with an empty transfer unless canReadEntries.
func (r *Replicator) answerRequest(received request, canReadEntries bool) error {
	delivered, isDelivered := r.deliveries[received.portID]
	current := r.findSession(received.portID, received.requester.IP)
	if current == nil {
		if len(r.sessions) >= maxSessionPortCount || len(r.sessions[received.portID]) >= maxPortSessionCount {
			return ErrUnexpected
		}
		current = startSession(r, received.portID, received.requester)
		current.isPeerPrivileged = received.isPortPrivileged
		if delivered.recipient == received.requester {
			current.deliveredAt = delivered.startedAt
		}
	}
	// The repetition of a request that is being answered changes nothing.
	if !received.isFallback || !current.isRequested {
		current.withholdsEntries = !canReadEntries || received.isFallback && (isDelivered || !r.needsEntries(received.portID))
	}
	if current.isMirroring {
		current.hasPeerEndedMigration = received.isNotMirroring && received.tableVersion > r.table.Version()
	}
	current.isRequested, current.peerPullID, current.peerMoveCount = true, received.pullID, received.moveCount
	if !current.isPulling {
		current.scheduleEnd(gracePeriod)
	}
	current.transferNeeded.raise()
	return nil
}

package migration

import (
	"net/netip"
	"slices"
	"time"

	"norvale.example/fabric/internal/wire/pki"
)

// grantRenewalInterval applies to a pull without progress. A peer that has restarted may refuse the grants that precede its stored table.
const grantRenewalInterval = 10 * time.Second

// requestGrant asks for one grant for all pulls of the port, if that is due. It requires Replicator.mutex.
func (s *session) requestGrant() {
	r := s.replicator
	membership := r.config.Membership
	if membership == nil || !r.isLocal(s.portID) || time.Now().Before(s.nextGrantTime) {
		return
	}
	for _, current := range r.sessions[s.portID] {
		current.nextGrantTime = time.Now().Add(maxRetransmissionTimeout)
	}
	membership.RequestGrant(r.arrivals[s.portID].networkID, s.portID)
}

// HandleGrant attaches the controller's grant to the requests for the entries of portID.
func (r *Replicator) HandleGrant(portID uint64, grant pki.Grant) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, current := range r.sessions[portID] {
		if current.isPulling && grant.GetVersion() >= current.grant.GetVersion() {
			current.grant, current.nextGrantTime = grant, time.Now().Add(grantRenewalInterval)
			current.grantArrived.raise()
		}
	}
}

// handleVerifiedRequest first asks a reachable controller about the holder of a grant, which may have been fenced or
// decommissioned since. It requires r.mutex.
func (r *Replicator) handleVerifiedRequest(verified request, isSynchronized bool) {
	if !isSynchronized {
		_ = r.handleRequest(verified, true) // The requester repeats a request that is not answered.
		return
	}
	r.takeUnconfirmedRequest(verified.portID, verified.getTunnelAddress())
	if len(r.unconfirmedRequests) == maxSessionPortCount {
		r.unconfirmedRequests = r.unconfirmedRequests[1:]
	}
	r.unconfirmedRequests = append(r.unconfirmedRequests, verified)
	r.config.Membership.CheckGrantee(verified.portID, verified.getTunnelAddress())
}

// ConfirmGrantee answers the request for portID from the host at tunnelAddress, which the controller has confirmed.
func (r *Replicator) ConfirmGrantee(portID uint64, tunnelAddress netip.AddrPort) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if confirmed, found := r.takeUnconfirmedRequest(portID, tunnelAddress); found && len(r.findPort(portID).Bindings) == 0 {
		_ = r.handleRequest(confirmed, true) // The requester repeats a request that is not answered.
	}
}

func (r *Replicator) takeUnconfirmedRequest(portID uint64, tunnelAddress netip.AddrPort) (taken request, found bool) {
	index := slices.IndexFunc(r.unconfirmedRequests, func(q request) bool { return q.portID == portID && q.getTunnelAddress() == tunnelAddress })
	if index >= 0 {
		taken = r.unconfirmedRequests[index]
		r.unconfirmedRequests = slices.Delete(r.unconfirmedRequests, index, index+1)
	}
	return taken, index >= 0
}

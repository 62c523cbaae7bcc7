package migration

import (
	"iter"
	"slices"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// An acknowledgment of departureSequence says that the port has left the sender, and that no host has pulled its entries.
	departureSequence = 1
	// The interval between those announcements doubles from the first value to the second.
	minAnnouncementInterval = time.Second
	maxAnnouncementInterval = 4 * time.Second
	// maxRetainedEntryCount bounds the entries of all handovers together.
	maxRetainedEntryCount = 1 << 18
)

// A handover retains the entries that were released to a host which the table does not show as the port's.
// That host may act on an outdated table, and then the port's real host still needs them.
type handover struct {
	entries   []conntrack.Entry
	createdAt conntrack.Seconds
	// recipientIP does not get the entries again: connections that it has closed since would return.
	recipientIP [4]byte
}

// handleAnnouncement starts a pull if source is the previous host of a local port. It requires r.mutex.
func (r *Replicator) handleAnnouncement(source Source, portID uint64) {
	if !r.isLocal(portID) || r.isClosed {
		return
	}
	endpoint, _ := r.table.GetLocalEndpoint(portID)
	previous, _ := endpoint.GetPreviousBinding()
	if !isUsable(previous) || !hasTunnelIP(previous, source.IP) || previous.HasPrivilegedTunnelPort && !source.IsPortPrivileged {
		return
	}
	if current := r.getSession(portID, previous); !current.isPulling && !current.isMirroring {
		r.forgetWindows(portID)
		delete(r.deliveries, portID)
		current.startPull(true)
	}
}

func hasTunnelIP(binding flowtable.Binding, ip [4]byte) bool {
	return binding.TunnelAddress.IsValid() && netio.NewAddress(binding.TunnelAddress).IP == ip
}

// findPort returns the zero value if the table lacks portID.
func (r *Replicator) findPort(portID uint64) (port flowtable.Port) {
	if r.table == nil {
		return port
	}
	for segment := range r.table.Segments() {
		if entry, found := segment.Get(flowtable.Key{Kind: flowtable.KindPort, ID: portID}); found {
			decoded, _ := entry.Decode() // A table has only valid entries.
			port, _ = decoded.(flowtable.Port)
			break
		}
	}
	return port
}

// retainEntries records a handover of entries to recipient, for pullTimeout or until the port returns.
// It returns false if there is no room for them.
func (r *Replicator) retainEntries(portID uint64, recipient netio.Address, entries []conntrack.Entry) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if earlier := r.handovers[portID]; earlier != nil && earlier.recipientIP == recipient.IP {
		return true
	}
	r.removeHandover(portID)
	entries = slices.DeleteFunc(entries, func(e conntrack.Entry) bool { return r.isLocal(e.SourcePortID) || r.isLocal(e.DestinationPortID) })
	result, _ := r.authorizeRequester(portID, recipient, false)
	if result == requesterConfirmed || len(entries) == 0 {
		return true
	}
	if r.retainedEntryCount+len(entries) > maxRetainedEntryCount {
		return false
	}
	retained := &handover{entries: slices.Clone(entries), createdAt: r.config.GetTime(), recipientIP: recipient.IP}
	r.handovers[portID] = retained
	r.retainedEntryCount += len(entries)
	time.AfterFunc(pullTimeout, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.handovers[portID] == retained {
			r.removeHandover(portID)
		}
	})
	return true
}

// reclaimHandover imports the retained entries of a port that has returned. It requires r.mutex.
func (r *Replicator) reclaimHandover(portID uint64) {
	if r.handovers[portID] == nil {
		return
	}
	retained, table, now := *r.handovers[portID], r.table, r.config.GetTime()
	r.running.Go(func() {
		retained.yieldEntries(now, func(entry conntrack.Entry) bool {
			source := conntrack.ImportSource{TenantID: GetInitiatorTenantID(table, &entry.Key), IsEarlierHost: true, IsLate: true}
			r.config.Connections.Import(&entry, source, now)
			return true
		})
	})
}

// removeHandover requires r.mutex.
func (r *Replicator) removeHandover(portID uint64) {
	if removed := r.handovers[portID]; removed != nil {
		r.retainedEntryCount -= len(removed.entries)
		removed.entries = nil // Its timer still refers to it.
		delete(r.handovers, portID)
	}
}

// scanEntries yields the entries of portID for the host at peerIP: those in the connection table, then the retained ones.
func (r *Replicator) scanEntries(portID uint64, peerIP [4]byte, getTime func() conntrack.Seconds) iter.Seq[conntrack.Entry] {
	return func(yield func(conntrack.Entry) bool) {
		for entry := range r.config.Connections.ScanWithClock(portID, getTime) {
			if !yield(entry) {
				return
			}
		}
		var retained handover
		r.mutex.Lock()
		if found := r.handovers[portID]; found != nil && found.recipientIP != peerIP {
			retained = *found
		}
		r.mutex.Unlock()
		retained.yieldEntries(getTime(), yield)
	}
}

func (h *handover) yieldEntries(now conntrack.Seconds, yield func(conntrack.Entry) bool) {
	elapsed := now - h.createdAt
	for _, entry := range h.entries {
		if entry.ExpiresIn <= elapsed {
			continue
		}
		entry.ExpiresIn -= elapsed
		entry.Age += elapsed
		if !yield(entry) {
			return
		}
	}
}

package migration

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A departure is the record of a port that left. Its entries are released once another host has acknowledged all, or at pullTimeout.
type departure struct {
	time time.Time
	// lastVersion is that of the last table in which the port was local. After a restart it is an upper bound.
	lastVersion uint64
	// moveCount is the port's move count while it was local. After a restart it is a lower bound.
	moveCount  uint64
	isReleased bool
	// previousHost, unless it is zero, gets announcements until the release. If the port has returned to it while it was
	// cut off from the controller, its table below feature level 3 is the same as before and causes no pull.
	previousHost netio.Address
	announcedAt  time.Time
}

// A delivery is a complete transfer to a host that pulled. That host may have closed any of the connections since.
type delivery struct {
	recipient netio.Address
	startedAt conntrack.Seconds
}

// recordDeparture requires r.mutex, like the next three methods.
func (r *Replicator) recordDeparture(portID, lastVersion uint64) {
	arrived, departed := r.arrivals[portID], r.addDeparture(portID)
	delete(r.arrivals, portID)
	r.config.Connections.EndHistory(portID)
	departed.lastVersion, departed.moveCount = lastVersion, arrived.moveCount
	if !r.isDeleted(portID, arrived.networkID) {
		departed.previousHost = netio.NewAddress(arrived.previousHost)
	}
	isRequested := false
	for _, current := range r.sessions[portID] {
		current.handleDeparture()
		isRequested = isRequested || current.isRequested
	}
	if delivered, found := r.deliveries[portID]; found && !isRequested {
		r.running.Go(func() { r.finishHandover(portID, delivered.recipient) })
	}
	// The target of a migration saw both directions of the migrating port's connections while their other end was here.
	for localPortID := range r.sessions {
		if slices.ContainsFunc(r.sessions[localPortID], func(s *session) bool { return s.isMirroring }) {
			r.forgetWindows(portID)
			break
		}
	}
}

func (r *Replicator) isDeleted(portID, networkID uint64) bool {
	segment := r.table.GetSegment(networkID)
	if segment == nil {
		return false
	}
	_, found := segment.Get(flowtable.Key{Kind: flowtable.KindPort, ID: portID})
	return !found
}

func (r *Replicator) addDeparture(portID uint64) *departure {
	r.departures[portID] = &departure{time: time.Now(), announcedAt: time.Now()}
	r.updateHeldPort(portID)
	if !r.isWatching {
		r.isWatching = true
		r.running.Go(r.watchDepartures)
	}
	return r.departures[portID]
}

// restoreDepartures records, at the first table, the ports of the connection file that may have left before it.
func (r *Replicator) restoreDepartures() {
	if r.storedPairs == nil {
		return
	}
	lastVersion := max(r.table.Version(), 1) - 1
	if stored := r.config.StoredTable; stored != nil && stored.Version() != 0 {
		lastVersion = min(lastVersion, stored.Version())
	}
	for key := range r.storedPairs {
		if r.isLocal(key.SourcePortID) || r.departures[key.SourcePortID] != nil {
			continue
		}
		destination, isDestinationLocal := r.table.GetLocalEndpoint(key.DestinationPortID)
		source, found := r.table.FindSender(key.DestinationPortID, key.SourcePortID, key.SourceIP.ToAddr())
		if !found {
			source, _ = r.table.FindEndpoint(destination.NetworkID, key.SourceIP.ToAddr())
		}
		previous, _ := source.GetPreviousBinding()
		_, earlier := source.GetMoves()
		wasLocal := slices.ContainsFunc(append(earlier, previous), func(b flowtable.Binding) bool { return b.HostID == r.table.HostID() })
		if wasLocal || !isDestinationLocal {
			moveCount, _ := r.findLastMoveCount(key.SourcePortID)
			departed := r.addDeparture(key.SourcePortID)
			departed.lastVersion, departed.moveCount = lastVersion, moveCount
		}
	}
	r.storedPairs = nil
	r.storeHeldEnds(0)
}

// findLastMoveCount returns the move count of portID when it was last local, if this host has a record of that. It requires r.mutex.
func (r *Replicator) findLastMoveCount(portID uint64) (moveCount uint64, found bool) {
	if arrived, isLocal := r.arrivals[portID]; isLocal {
		return arrived.moveCount, true
	}
	if departed := r.departures[portID]; departed != nil {
		return departed.moveCount, true
	}
	if r.storedPairs == nil || r.config.StoredTable == nil {
		return 0, false
	}
	endpoint, wasLocal := r.config.StoredTable.GetLocalEndpoint(portID)
	moveCount, _ = endpoint.GetMoves()
	return moveCount, wasLocal
}

// hasMissedMoves reports whether portID, at moveCount, may have left another host since it was last local. It requires r.mutex.
func (r *Replicator) hasMissedMoves(portID, moveCount uint64) bool {
	expectedMoveCount, wasLocal := r.findLastMoveCount(portID)
	if wasLocal {
		expectedMoveCount++ // Its departure from this host.
	}
	return moveCount > expectedMoveCount
}

// updateHeldPort must follow each change of needsEntries, which the entries store for the next process. It requires r.mutex.
func (r *Replicator) updateHeldPort(portID uint64) {
	r.config.Connections.SetPortHeld(portID, r.needsEntries(portID))
	r.removeUnusedTombstones(portID)
}

func (r *Replicator) storeHeldEnds(portID uint64) {
	r.running.Go(func() { r.config.Connections.StoreHeldEnds(portID) })
}

// watchDepartures runs until r.departures is empty.
func (r *Replicator) watchDepartures() {
	for isWatching := true; isWatching; {
		select {
		case <-r.closed:
			return
		case <-time.After(minAnnouncementInterval):
		}
		r.mutex.Lock()
		announcements, expiredPortIDs := r.advanceDepartures(time.Now())
		isWatching = len(r.departures) > 0
		r.isWatching = isWatching
		r.mutex.Unlock()
		announcement := message{sequence: departureSequence}
		for portID, previousHost := range announcements {
			r.config.Send(previousHost, portID, announcement.encode())
		}
		if len(expiredPortIDs) > 0 {
			r.config.Connections.RemoveEntries(0, func(key *conntrack.Key) bool {
				return (expiredPortIDs[key.SourcePortID] || expiredPortIDs[key.DestinationPortID]) && r.isObsolete(key)
			})
			r.config.Connections.StoreHeldEnds(0)
		}
	}
}

// advanceDepartures returns the announcements that are due, and the ports whose entries nobody has pulled in time. It requires r.mutex.
func (r *Replicator) advanceDepartures(now time.Time) (announcements map[uint64]netio.Address, expiredPortIDs map[uint64]bool) {
	announcements, expiredPortIDs = make(map[uint64]netio.Address), make(map[uint64]bool)
	for portID, departed := range r.departures {
		interval := min(minAnnouncementInterval+departed.announcedAt.Sub(departed.time), maxAnnouncementInterval)
		switch {
		case now.Sub(departed.time) < pullTimeout || r.handovers[portID] != nil:
			if !departed.isReleased && departed.previousHost != (netio.Address{}) && now.Sub(departed.announcedAt) >= interval {
				announcements[portID], departed.announcedAt = departed.previousHost, now
			}
		case r.table.Version() != 0: // A switch that awaits a resync does not know its ports.
			delete(r.departures, portID)
			delete(r.deliveries, portID)
			r.updateHeldPort(portID)
			if !departed.isReleased {
				expiredPortIDs[portID] = true
			}
		}
	}
	return announcements, expiredPortIDs
}

// finishHandover releases the entries of a departed port that recipient has pulled, unless they would have to be retained and do not fit.
func (r *Replicator) finishHandover(portID uint64, recipient netio.Address) {
	if r.retainEntries(portID, recipient, slices.Collect(r.scanEntries(portID, recipient.IP, r.config.GetTime))) {
		r.releaseEntries(portID)
	}
}

// releaseEntries removes the entries of a port that left, which would be stale if it returned.
// It keeps those that the port at their other end needs.
func (r *Replicator) releaseEntries(portID uint64) {
	r.mutex.Lock()
	if departed := r.departures[portID]; departed != nil {
		departed.isReleased = true
		r.updateHeldPort(portID)
	}
	r.mutex.Unlock()
	r.config.Connections.RemoveEntries(portID, r.isObsolete)
	r.config.Connections.StoreHeldEnds(portID)
}

func (r *Replicator) isObsolete(key *conntrack.Key) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.needsEntries(key.SourcePortID) && !r.needsEntries(key.DestinationPortID)
}

func (r *Replicator) needsEntries(portID uint64) bool {
	departed := r.departures[portID]
	return departed != nil && !departed.isReleased || r.isLocal(portID)
}

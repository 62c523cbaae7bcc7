// Package ownership selects the candidate port that gets the packets of a virtual IP. test/models/virtual_ip.pml is its model.
//
// A claim is a counter that the candidate's own switch holds and publishes through its liveness.Monitor. The other switches
// watch the claims of the virtual IPs that they use.
//
// Invariants:
//   - The owner is the candidate with the highest claim, and then the highest port id.
//   - Only the candidates of flowtable.CandidateSet count, by the table of the switch that judges.
//   - Ownership permits nothing. flowtable.Table.Decide checks the selected port.
package ownership

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/liveness"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	pollInterval = 500 * time.Millisecond
	// A virtual IP without a local candidate is watched until maxIdlePollCount intervals after its last packet.
	maxIdlePollCount = 120
	// The pause after a pass bounds its share of a core, however fast tables and claims change.
	minPause, maxPause = 5 * time.Millisecond, 200 * time.Millisecond
	pauseFactor        = 20
)

// Config configures a Tracker.
type Config struct {
	Monitor *liveness.Monitor
	// GetTable returns the table in force.
	GetTable func() *flowtable.Table
	// SendPolls must send an ARP request for each element, without blocking.
	SendPolls func([]Poll)
}

// A Poll asks a local candidate whether it has an address.
type Poll struct {
	PortID  uint64
	Address netip.Addr
}

// A Tracker holds the virtual IPs that a switch uses, or has a candidate of. It is safe for concurrent use.
type Tracker struct {
	config       Config
	changed      chan struct{}
	subjectCount atomic.Int32

	// mutex precedes the Monitor's.
	mutex    sync.Mutex
	subjects map[uint64]*subject
	// scannedRevision is the table whose local candidates are all in subjects.
	scannedRevision uint64
}

// A subject is one virtual IP. Readers use its atomic fields without the lock.
type subject struct {
	// ownerID stays when the last claim ends. Its port may only have been paused, and no other is better.
	ownerID atomic.Uint64
	// isResolved is set once every candidate's switch has answered or failed.
	isResolved, isUsed, isEnded atomic.Bool

	id uint64
	// publicIP locates the virtual IP on a gateway.
	publicIP      netip.Addr
	tableRevision uint64
	candidates    flowtable.CandidateSet
	localClaims   map[uint64]*localClaim
	// highest is the claim that makes the owner. Its Value is 0 if there is none.
	highest       liveness.Value
	idlePollCount int
}

// NewTracker starts no goroutine. The Monitor's OnChange must call HandleChange.
func NewTracker(config Config) *Tracker {
	return &Tracker{config: config, changed: make(chan struct{}, 1), subjects: make(map[uint64]*subject)}
}

// NoteTable must follow each change of Config.GetTable. It takes constant time.
func (t *Tracker) NoteTable(table *flowtable.Table) {
	if t.subjectCount.Load() > 0 || table.HasVirtualIPs() {
		daemon.SendSignal(t.changed)
	}
}

// HandleChange selects the owner again after a remote claim has changed.
func (t *Tracker) HandleChange(virtualIPID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s := t.subjects[virtualIPID]; s != nil {
		t.selectOwner(s)
	}
}

// Run follows the table, publishes the local claims and polls the local candidates, until ctx ends. It is idle without virtual IPs.
func (t *Tracker) Run(ctx context.Context) error {
	var pollTimeout <-chan time.Time
	for {
		isPollDue := false
		select {
		case <-ctx.Done():
			return nil
		case <-t.changed:
		case <-pollTimeout:
			isPollDue, pollTimeout = true, nil
		}
		start := time.Now()
		if polls := t.updateSubjects(isPollDue); len(polls) > 0 {
			t.config.SendPolls(polls)
		}
		if pollTimeout == nil && t.subjectCount.Load() > 0 {
			pollTimeout = time.After(pollInterval)
		}
		select {
		case <-ctx.Done():
		case <-time.After(min(minPause+pauseFactor*time.Since(start), maxPause)):
		}
	}
}

// updateSubjects takes the lock for one subject at a time, because workers wait for it.
func (t *Tracker) updateSubjects(isPollDue bool) (polls []Poll) {
	table := t.config.GetTable()
	if t.scannedRevision != table.Revision() {
		t.scannedRevision = table.Revision()
		for virtualIPID := range table.LocalVirtualIPs() {
			t.acquireSubject(table, virtualIPID, netip.Addr{})
		}
	}
	for _, s := range t.listSubjects() {
		t.mutex.Lock()
		isInTable := t.updateCandidates(s, table)
		polls = t.updateClaims(s, isPollDue, polls)
		if isPollDue {
			if s.idlePollCount++; s.isUsed.Swap(false) || len(s.localClaims) > 0 {
				s.idlePollCount = 0
			}
		}
		if !isInTable || s.idlePollCount > maxIdlePollCount {
			t.endSubject(s)
		}
		t.mutex.Unlock()
	}
	return polls
}

func (t *Tracker) listSubjects() []*subject {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	subjects := make([]*subject, 0, len(t.subjects))
	for _, s := range t.subjects {
		subjects = append(subjects, s)
	}
	return subjects
}

func (t *Tracker) acquireSubject(table *flowtable.Table, virtualIPID uint64, publicIP netip.Addr) *subject {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getSubject(table, virtualIPID, publicIP)
}

// getSubject creates the subject if it is missing.
func (t *Tracker) getSubject(table *flowtable.Table, virtualIPID uint64, publicIP netip.Addr) *subject {
	s := t.subjects[virtualIPID]
	if s == nil {
		s = &subject{id: virtualIPID, publicIP: publicIP, localClaims: make(map[uint64]*localClaim)}
		t.subjects[virtualIPID] = s
		t.subjectCount.Add(1)
		daemon.SendSignal(t.changed)
	}
	t.updateCandidates(s, table)
	return s
}

func (t *Tracker) endSubject(s *subject) {
	t.config.Monitor.SetSources(s.id, nil)
	delete(t.subjects, s.id)
	t.subjectCount.Add(-1)
	s.isEnded.Store(true)
}

// updateCandidates ignores a table that precedes the last one.
func (t *Tracker) updateCandidates(s *subject, table *flowtable.Table) (isInTable bool) {
	if table.Revision() <= s.tableRevision {
		return true
	}
	candidates, isInTable := table.ListCandidates(s.id, s.publicIP)
	isUnchanged := s.tableRevision != 0 && candidates.Address == s.candidates.Address && slices.Equal(candidates.Targets, s.candidates.Targets)
	if s.tableRevision = table.Revision(); isUnchanged {
		return isInTable
	}
	var sources []liveness.Source
	localClaims := make(map[uint64]*localClaim)
	for _, target := range candidates.Targets {
		for _, binding := range target.Bindings[:target.BindingCount] {
			if binding.HostID != table.HostID() && binding.TunnelAddress.IsValid() {
				sources = append(sources, liveness.Source{PortID: target.PortID, Address: netio.NewAddress(binding.TunnelAddress)})
			} else if binding.HostID == table.HostID() {
				localClaims[target.PortID] = new(localClaim)
			}
		}
	}
	for portID, claim := range s.localClaims {
		if localClaims[portID] != nil && candidates.Address == s.candidates.Address {
			localClaims[portID] = claim
		} else {
			t.config.Monitor.WithdrawValue(packet.ItemKey{SubjectID: s.id, PortID: portID})
		}
	}
	s.candidates, s.localClaims = candidates, localClaims
	t.config.Monitor.SetSources(s.id, sources)
	t.selectOwner(s)
	return isInTable
}

func (t *Tracker) selectOwner(s *subject) {
	claims := t.config.Monitor.ListValues(s.id)
	for portID, claim := range s.localClaims {
		claims = append(claims, liveness.Value{PortID: portID, Value: claim.counter, IsKnown: true})
	}
	s.highest = slices.MaxFunc(append(claims, liveness.Value{}), func(a, b liveness.Value) int {
		return cmp.Or(cmp.Compare(a.Value, b.Value), cmp.Compare(a.PortID, b.PortID))
	})
	if s.highest.Value > 0 {
		s.ownerID.Store(s.highest.PortID)
	} else if !slices.ContainsFunc(claims, func(claim liveness.Value) bool { return claim.PortID == s.ownerID.Load() }) {
		s.ownerID.Store(0)
	}
	if !slices.ContainsFunc(claims, func(claim liveness.Value) bool { return !claim.IsKnown }) {
		s.isResolved.Store(true)
	}
}

// CountOwned returns the number of virtual IPs whose highest claim is that of a local port.
func (t *Tracker) CountOwned() (count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.subjects {
		if claim := s.localClaims[s.highest.PortID]; claim != nil && claim.counter > 0 {
			count++
		}
	}
	return count
}

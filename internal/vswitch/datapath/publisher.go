package datapath

import (
	"sync"
	"sync/atomic"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/gateway"
	"norvale.example/fabric/internal/vswitch/tap"
	"norvale.example/fabric/internal/wire/flowtable"
)

// forwardingState is everything that a batch reads and the control path replaces. It is immutable.
type forwardingState struct {
	table *flowtable.Table
	taps  map[uint64]*tap.Port
	// limiters has the local ports that have a bit or packet limit.
	limiters map[uint64]portLimiters
	outside  outsideState
	// attachment is nil except on a gateway.
	attachment *gateway.Attachment
}

type snapshot struct {
	forwardingState
	// readers is read-locked by every batch that uses the snapshot. Replacing the
	// snapshot write-locks it forever, which waits for those batches and blocks no worker.
	readers sync.RWMutex
}

// A publisher replaces the forwarding state in the manner of read-copy-update.
type publisher struct {
	writerMutex sync.Mutex
	current     atomic.Pointer[snapshot]
}

// acquire returns the current snapshot, which stays in use until release. It requires an earlier setTable.
func (p *publisher) acquire() *snapshot {
	for {
		if current := p.current.Load(); current.readers.TryRLock() {
			return current
		}
	}
}

// getTable returns the table in force. It requires an earlier setTable.
func (p *publisher) getTable() *flowtable.Table { return p.current.Load().table }

func (p *publisher) hasTable() bool { return p.current.Load() != nil && p.getTable() != nil }

func (p *publisher) isCurrent(s *snapshot) bool { return p.current.Load() == s }

func (s *snapshot) release() { s.readers.RUnlock() }

// setTable calls setGateways first, so that no batch of table sends to a gateway that table lacks.
func (p *publisher) setTable(table *flowtable.Table, setGateways func([]netio.Address)) (previous *flowtable.Table) {
	return p.replace(func(state *forwardingState) {
		state.outside = newOutsideState(table, &state.outside)
		setGateways(state.outside.gateways)
		state.limiters = updateLimiters(state.limiters, state.table, table)
		state.table = table
	}).table
}

func (p *publisher) setTAPs(taps map[uint64]*tap.Port) {
	p.replace(func(state *forwardingState) { state.taps = taps })
}

func (p *publisher) setAttachment(attachment *gateway.Attachment) {
	p.replace(func(state *forwardingState) { state.attachment = attachment })
}

// replace returns the previous state once no batch uses it.
func (p *publisher) replace(modify func(*forwardingState)) forwardingState {
	p.writerMutex.Lock()
	defer p.writerMutex.Unlock()
	previous := p.current.Load()
	if previous == nil {
		previous = new(snapshot)
	}
	next := &snapshot{forwardingState: previous.forwardingState}
	modify(&next.forwardingState)
	p.current.Store(next)
	previous.readers.Lock()
	return previous.forwardingState
}

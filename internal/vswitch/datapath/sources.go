package datapath

import (
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/scheduler"
	"norvale.example/fabric/internal/wire/flowtable"
)

// minSourcePruneCount is the number of sources below which idle ones are kept.
const minSourcePruneCount = 4096

type sourceKind uint8

const (
	fromLocalPort sourceKind = iota
	fromRemotePort
	// toLimitedPort holds one tenant's frames that wait for the limits of a local destination.
	toLimitedPort
)

type sourceKey struct {
	portID uint64
	// tenantID is set only for toLimitedPort.
	tenantID uint64
	kind     sourceKind
}

// A source is a queue of frames that a worker schedules, and the device behind it, if any.
type source struct {
	*scheduler.Port
	key sourceKey
	// tableRevision is the table from which the tenant was last read.
	tableRevision uint64
	datagram      admittedDatagram
}

// A sourceTable holds the sources from which a worker has recently received frames.
type sourceTable struct {
	byKey map[sourceKey]*source
	// unknown is charged for frames that the table attributes to no port. It belongs to no tenant.
	unknown *source
	// pruneCount is the size of byKey at which the idle sources are removed.
	pruneCount int
}

func newSource(s *scheduler.Scheduler, key sourceKey) *source {
	created := &source{key: key}
	created.Port = s.AddPort(created)
	return created
}

func newSourceTable(s *scheduler.Scheduler) sourceTable {
	return sourceTable{byKey: make(map[sourceKey]*source), unknown: newSource(s, sourceKey{}), pruneCount: minSourcePruneCount}
}

func (f *inputFrame) getSourceKey() sourceKey {
	if f.origin.IsTunnel {
		return sourceKey{portID: f.origin.SourcePortID, kind: fromRemotePort}
	}
	return sourceKey{portID: f.origin.SourcePortID, kind: fromLocalPort}
}

// findSource returns the source to charge for input.
func (w *worker) findSource(input *inputFrame) *source {
	table, key := w.state.table, input.getSourceKey()
	found := w.sources.byKey[key]
	if found != nil && found.tableRevision == table.Revision() {
		return found
	}
	endpoint, isKnown := findSourceEndpoint(table, input)
	// The device of a port that has left this host must still be read.
	if hasDevice := key.kind == fromLocalPort && w.state.taps[key.portID] != nil; !isKnown && !hasDevice {
		return w.sources.unknown
	}
	if found == nil {
		found = w.addSource(key)
	}
	found.tableRevision = table.Revision()
	if isKnown {
		w.scheduler.SetTenant(found.Port, table.GetTenantID(endpoint.NetworkID))
	}
	return found
}

// findSourceRun returns the source of frames[0], and the number of leading frames that have its port and that source.
func (w *worker) findSourceRun(frames []inputFrame) (from *source, count int) {
	from = w.findSource(&frames[0])
	for count = 1; count < len(frames) && frames[count].origin.SourcePortID == frames[0].origin.SourcePortID; count++ {
		// A remote port is looked up through each frame's destination.
		if from == w.sources.unknown && w.findSource(&frames[count]) != from {
			break
		}
	}
	return from, count
}

// dropIfSourceIsKnown drops a frame of the unknown source whose port has entered the table since it was queued.
// The frame could otherwise follow later frames of that port, and would bypass its limits.
func (w *worker) dropIfSourceIsKnown(input *inputFrame) bool {
	_, isKnown := findSourceEndpoint(w.state.table, input)
	if isKnown {
		w.counters.addTableDrop(flowtable.DropUnknownPort)
	}
	return isKnown
}

func (w *worker) addSource(key sourceKey) *source {
	added := newSource(w.scheduler, key)
	w.sources.byKey[key] = added
	return added
}

// pruneSources bounds the number of idle sources. It runs between batches.
func (w *worker) pruneSources() {
	sources := &w.sources
	if len(sources.byKey) < sources.pruneCount {
		return
	}
	for _, candidate := range sources.byKey {
		if candidate.IsIdle() {
			w.scheduler.RemovePort(candidate.Port)
			delete(sources.byKey, candidate.key)
		}
	}
	sources.pruneCount = 2*len(sources.byKey) + minSourcePruneCount
}

func findSourceEndpoint(table *flowtable.Table, input *inputFrame) (endpoint flowtable.Endpoint, found bool) {
	if !input.origin.IsTunnel {
		return table.GetLocalEndpoint(input.origin.SourcePortID)
	}
	if flowtable.IsOutsideID(input.origin.SourcePortID) {
		return table.FindInboundEndpoint(input.origin.DestinationPortID, input.origin.SourcePortID)
	}
	var header packet.Header
	if header.Parse(input.data) != nil {
		return endpoint, false
	}
	return table.FindSender(input.origin.DestinationPortID, input.origin.SourcePortID, header.SourceIP.ToAddr())
}

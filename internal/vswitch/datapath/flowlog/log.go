// Package flowlog writes the flows that logged rules decide, as JSON lines.
//
// Invariants:
//   - Add never waits for the output.
//   - Each added packet is in exactly one record, or counted as lost.
//   - The flows of one port cannot use up the share of another. Those of many ports can (flow-log-is-shared-by-tenants).
package flowlog

import (
	"log/slog"
	"sync"
	"time"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// aggregationInterval is how long a flow stays in the log. It gets one record at once, and one for its remaining packets at the end.
	aggregationInterval = time.Minute
	// flushInterval is the longest delay of a flow's first record.
	flushInterval = 500 * time.Millisecond
	// The ports with flows share half of maxFlowCount equally. The rest is for ports that begin later.
	maxFlowCount = 1 << 17
	// These bound the share of one port.
	minPortFlowCount, maxPortFlowCount = 64, 4096
)

// A Key identifies the packets that share a record.
type Key struct {
	// PortID is the local port whose share the flow uses.
	PortID uint64
	// The id of an outside end is 0.
	SourcePortID, DestinationPortID uint64
	NetworkID, RuleID               uint64
	packet.Tuple
	PublicIP  [4]byte
	Direction flowtable.Direction
	// Action is that of the rule. IsDropped is also set if the other end's rule has denied the flow.
	Action    flowtable.Action
	IsDropped bool
}

// An Event stands for packets of one flow.
type Event struct {
	Key
	PacketCount, ByteCount uint64
	// PublicPort is the source port on a shared address, or 0.
	PublicPort uint16
}

// A flow has the packets since its last record.
type flow struct {
	Event
	ruleName                  string
	tenantID                  uint64
	firstVersion, lastVersion uint64
	startTime, endTime        time.Time
	expiryTime                time.Time
}

type portShare struct {
	flowCount int
	// lostCount is the total of the lost packets, and unreportedCount the part that no record has.
	lostCount, unreportedCount uint64
}

// Statistics has the totals since New.
type Statistics struct{ RecordCount, LoggedPacketCount, LostPacketCount uint64 }

// A Log is safe for concurrent use.
type Log struct {
	output output
	logger *slog.Logger
	// added wakes Run while the log is empty.
	added chan struct{}

	mutex sync.Mutex
	flows map[Key]*flow
	// queue has the flows in order of expiry. Those from announcedCount on have had no record.
	queue          []*flow
	announcedCount int
	ports          map[uint64]*portShare
	// activePortCount is the number of ports with flows.
	activePortCount int
	statistics      Statistics
}

// New returns a log that appends to path, which may be a named pipe. It does not open path before the first record.
func New(path string, logger *slog.Logger) *Log {
	return &Log{
		output: output{path: path, maxSize: maxFileSize}, logger: logger, added: make(chan struct{}, 1),
		flows: make(map[Key]*flow), ports: make(map[uint64]*portShare),
	}
}

// Add records events, which table has decided.
func (l *Log) Add(events []Event, table *flowtable.Table) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue) == 0 {
		daemon.SendSignal(l.added)
	}
	now := time.Now()
	for index := range events {
		event := &events[index]
		current := l.flows[event.Key]
		if current == nil {
			if current = l.admitFlow(event, table, now); current == nil {
				continue
			}
		}
		if current.PacketCount == 0 {
			current.firstVersion, current.startTime = table.Version(), now
		}
		current.PacketCount += event.PacketCount
		current.ByteCount += event.ByteCount
		current.lastVersion, current.endTime = table.Version(), now
	}
}

// admitFlow returns nil, and counts the packets of event as lost, if its port has used up its share.
func (l *Log) admitFlow(event *Event, table *flowtable.Table, now time.Time) *flow {
	port := l.getPort(event.PortID)
	share := min(max(maxFlowCount/2/max(l.activePortCount, 1), minPortFlowCount), maxPortFlowCount)
	if port.flowCount >= share || len(l.queue) >= maxFlowCount {
		l.countLost(event.PortID, event.PacketCount)
		return nil
	}
	if port.flowCount++; port.flowCount == 1 {
		l.activePortCount++
	}
	admitted := &flow{
		Event: Event{Key: event.Key, PublicPort: event.PublicPort}, expiryTime: now.Add(aggregationInterval),
		ruleName: table.GetRuleName(event.NetworkID, event.RuleID), tenantID: table.GetTenantID(event.NetworkID),
	}
	l.flows[event.Key], l.queue = admitted, append(l.queue, admitted)
	return admitted
}

func (l *Log) getPort(portID uint64) *portShare {
	if l.ports[portID] == nil {
		l.ports[portID] = new(portShare)
	}
	return l.ports[portID]
}

func (l *Log) countLost(portID, packetCount uint64) {
	port := l.getPort(portID)
	port.lostCount += packetCount
	port.unreportedCount += packetCount
	l.statistics.LostPacketCount += packetCount
}

// CountLostPackets returns those of portID.
func (l *Log) CountLostPackets(portID uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if port := l.ports[portID]; port != nil {
		return port.lostCount
	}
	return 0
}

// GetStatistics returns the totals of all ports.
func (l *Log) GetStatistics() Statistics {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.statistics
}

package accounting

import (
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// A DropReason is an index of Config.DropNames.
type DropReason uint8

// Config configures a Ledger. Both paths are optional.
type Config struct {
	ClusterID uint64
	// LivePath is a file in memory that gets each commit, so that the end of the process loses no usage.
	LivePath string
	// CheckpointPath is a file on disk, which bounds what a power loss costs while no controller collects.
	CheckpointPath string
	DropNames      []string
	// ReadClock is monotonic. It is the clock of Commit.
	ReadClock func() time.Duration
	Logger    *slog.Logger
}

// A timedCount also has the time of its last packet.
type timedCount struct {
	Count
	lastTime time.Duration
}

type dropCount struct {
	timedCount
	reason DropReason
}

type denial struct {
	rule      RuleKey
	direction flowtable.Direction
	time      time.Duration
}

type portCounts struct {
	sentBytes, receivedBytes uint64
	drops                    []dropCount
	lastDenial               denial
	// dropsRevealPeer is as in protocol.PortReport. checkedRevision is that of the last table that was examined for it.
	dropsRevealPeer bool
	checkedRevision uint64
	// usage is nil until the port's first billable packet.
	usage *usageRecord
}

// accountTargets caches the lookups of an account's key. It is valid while generation equals that of the Ledger.
type accountTargets struct {
	generation          uint64
	source, destination *portCounts
	rules               [2]*timedCount
}

// A Ledger has the counts of all workers. It is safe for concurrent use.
type Ledger struct {
	config Config

	mutex sync.Mutex
	// generation increases when an element leaves ports or rules.
	generation uint64
	ports      map[uint64]*portCounts
	// rules is indexed by network id.
	rules map[uint64]map[RuleKey]*timedCount
	usageState
}

// Open recovers the usage records of earlier processes. It never fails: a switch with unusable files must still forward.
func Open(config Config) *Ledger {
	l := &Ledger{config: config, generation: 1, ports: make(map[uint64]*portCounts), rules: make(map[uint64]map[RuleKey]*timedCount)}
	l.recoverRecords()
	return l
}

// Commit moves the counts of meter to l. table is the one by which their packets were forwarded, and must still be in use.
func (l *Ledger) Commit(meter *Meter, table *flowtable.Table, now time.Duration) {
	if len(meter.dirtyIndexes) == 0 && len(meter.drops) == 0 {
		return
	}
	l.mutex.Lock()
	for _, index := range meter.dirtyIndexes {
		if current := &meter.accounts[index]; current.counts != [outcomeCount]Count{} {
			l.addAccount(current, now)
		}
	}
	for _, drops := range meter.drops {
		l.addDrops(drops, table, now)
	}
	l.storeChangedRecords()
	l.mutex.Unlock()
	meter.reset()
}

func (l *Ledger) addAccount(added *account, now time.Duration) {
	key, targets := &added.key, &added.targets
	if targets.generation != l.generation {
		*targets = accountTargets{
			generation: l.generation, source: l.getPort(key.SourcePortID), destination: l.getPort(key.DestinationPortID),
			rules: [2]*timedCount{l.getRule(key.Rules[0]), l.getRule(key.Rules[1])},
		}
	}
	forwardedBytes := added.counts[Forwarded].Bytes
	if port := targets.source; port != nil {
		port.sentBytes += forwardedBytes
		if key.IsOutside {
			l.addUsage(port, key.TenantID, key.SourcePortID, outsideSent, forwardedBytes)
		} else {
			l.addUsage(port, key.TenantID, key.SourcePortID, internalSent, forwardedBytes)
		}
	}
	if port := targets.destination; port != nil {
		port.receivedBytes += forwardedBytes + added.counts[Copied].Bytes
		if key.IsOutside {
			l.addUsage(port, key.TenantID, key.DestinationPortID, outsideReceived, forwardedBytes)
		}
	}
	hits := added.counts[Forwarded]
	if key.Drop != flowtable.DropNone {
		if hits = added.counts[Denied]; hits.Packets > 0 {
			added.recordDenial(now)
		}
	}
	for _, rule := range targets.rules {
		if rule != nil && hits.Packets > 0 {
			rule.add(hits)
			rule.lastTime = now
		}
	}
}

// recordDenial updates the port that also counts the drop.
func (a *account) recordDenial(now time.Duration) {
	port, direction := a.targets.source, flowtable.Ingress
	if port == nil {
		port = a.targets.destination
	}
	if a.key.Drop == flowtable.DropEgressDenied {
		direction = flowtable.Egress
	}
	if port != nil && a.key.Rules[direction] != (RuleKey{}) {
		port.lastDenial = denial{a.key.Rules[direction], direction, now}
	}
}

// getPort returns nil for id 0.
func (l *Ledger) getPort(portID uint64) *portCounts {
	if l.ports[portID] == nil && portID != 0 {
		l.ports[portID] = new(portCounts)
	}
	return l.ports[portID]
}

// getRule returns nil for the zero key.
func (l *Ledger) getRule(key RuleKey) *timedCount {
	if key == (RuleKey{}) {
		return nil
	}
	if l.rules[key.NetworkID] == nil {
		l.rules[key.NetworkID] = make(map[RuleKey]*timedCount)
	}
	rules := l.rules[key.NetworkID]
	if rules[key] == nil {
		rules[key] = new(timedCount)
	}
	return rules[key]
}

func (l *Ledger) addDrops(drops portDrops, table *flowtable.Table, now time.Duration) {
	port := l.ports[drops.portID]
	if port == nil {
		if _, isLocal := table.GetLocalEndpoint(drops.portID); !isLocal {
			return
		}
		port = l.getPort(drops.portID)
	}
	if !port.dropsRevealPeer && port.checkedRevision != table.Revision() {
		endpoint, _ := table.GetLocalEndpoint(drops.portID)
		port.dropsRevealPeer, port.checkedRevision = table.HasForeignPeer(endpoint.NetworkID), table.Revision()
	}
	index := slices.IndexFunc(port.drops, func(known dropCount) bool { return known.reason == drops.reason })
	if index < 0 {
		index, port.drops = len(port.drops), append(port.drops, dropCount{reason: drops.reason})
	}
	port.drops[index].Packets += drops.packetCount
	port.drops[index].lastTime = now
}

// RemoveDepartedPorts forgets those of portIDs that table lacks, except their usage. No earlier table may be in use.
func (l *Ledger) RemoveDepartedPorts(table *flowtable.Table, portIDs []uint64) {
	for _, portID := range portIDs {
		if _, isLocal := table.GetLocalEndpoint(portID); !isLocal {
			l.mutex.Lock()
			delete(l.ports, portID)
			l.generation++
			l.mutex.Unlock()
		}
	}
}

// removeDeletedRules locks l for one network at a time.
func (l *Ledger) removeDeletedRules(getTable func() *flowtable.Table) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for networkID, rules := range l.rules {
		// Under the lock, no commit has used a later table.
		segment, ruleCount := getTable().GetSegment(networkID), len(rules)
		for rule := range rules {
			if segment == nil {
				delete(rules, rule)
			} else if _, exists := segment.Get(flowtable.Key{Kind: flowtable.KindRule, ID: rule.ID}); !exists && rule.ID != 0 {
				delete(rules, rule)
			}
		}
		if len(rules) < ruleCount {
			l.generation++
		}
		if len(rules) == 0 {
			delete(l.rules, networkID)
		}
		l.mutex.Unlock()
		runtime.Gosched()
		l.mutex.Lock()
	}
}

func (l *Ledger) getAge(eventTime time.Duration) (milliseconds uint64) {
	return uint64((l.config.ReadClock() - eventTime).Milliseconds())
}

// ReportPort sets the counts of portID in report.
func (l *Ledger) ReportPort(table *flowtable.Table, portID uint64, report *protocol.PortReport) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	port := l.ports[portID]
	if port == nil {
		return
	}
	report.SentBytes, report.ReceivedBytes, report.DropsRevealPeer = port.sentBytes, port.receivedBytes, port.dropsRevealPeer
	for _, drops := range port.drops {
		report.Drops = append(report.Drops, &protocol.DropCount{
			Reason: l.config.DropNames[drops.reason], PacketCount: drops.Packets, AgeMilliseconds: l.getAge(drops.lastTime),
		})
	}
	if last := port.lastDenial; last.rule != (RuleKey{}) {
		report.LastDenial = &protocol.Denial{
			NetworkId: last.rule.NetworkID, RuleId: last.rule.ID, RuleName: table.GetRuleName(last.rule.NetworkID, last.rule.ID),
			IsEgress: last.direction == flowtable.Egress, AgeMilliseconds: l.getAge(last.time),
		}
	}
}

// ReportRuleHits lists the rules of a network that have decided a packet.
func (l *Ledger) ReportRuleHits(networkID uint64) *protocol.RuleHitReport {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	report, now := new(protocol.RuleHitReport), l.config.ReadClock()
	for rule, hits := range l.rules[networkID] {
		if hits.Packets > 0 {
			report.Rules = append(report.Rules, &protocol.RuleHits{
				RuleId: rule.ID, RevealsPeer: rule.RevealsPeer, PacketCount: hits.Packets, ByteCount: hits.Bytes,
				AgeMilliseconds: uint64((now - hits.lastTime).Milliseconds()),
			})
		}
	}
	return report
}

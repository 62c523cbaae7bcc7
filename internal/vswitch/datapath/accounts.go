package datapath

import (
	"context"
	"sync"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/accounting"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/flowlog"
	"norvale.example/fabric/internal/vswitch/tap"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// finalWriteTimeout bounds the time for which a hung disk or a blocked reader of the flow log delays the end of Run.
const finalWriteTimeout = time.Second

// accountingState is the part of a Datapath that all workers count in.
type accountingState struct {
	ledger  *accounting.Ledger
	flowLog *flowlog.Log
}

// workerAccounting is the part of a worker that holds the counts of the current batch.
type workerAccounting struct {
	meter      *accounting.Meter
	flowEvents []flowlog.Event
}

// A charge says how a frame is counted. The segments that are joined to it share it.
type charge struct {
	accountIndex uint32
	outcome      accounting.Outcome
	publicIP     [4]byte
	// destinationPortID may be remote, unlike that of the account.
	destinationPortID uint64
}

func newCharge(result *flowcache.Result, outcome accounting.Outcome) charge {
	return charge{result.AccountIndex, outcome, result.Translation.NAT.PublicIP, result.DestinationPortID}
}

func (d *Datapath) openAccounting() error {
	d.flowLog = flowlog.New(d.config.FlowLogPath, d.config.Logger)
	d.ledger = accounting.Open(accounting.Config{
		ClusterID: d.config.ClusterID, LivePath: d.config.LiveUsagePath, CheckpointPath: d.config.UsageCheckpointPath,
		DropNames: counterNames, ReadClock: readMonotonicClock, Logger: d.config.Logger,
	})
	return nil
}

// startAccounting requires a table. The caller must call stop after the last batch.
func (d *Datapath) startAccounting() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	writers.Go(func() { d.ledger.Run(ctx, d.publisher.getTable) })
	writers.Go(func() { d.flowLog.Run(ctx, d.publisher.getTable) })
	return func() {
		cancel()
		done := make(chan struct{})
		go func() {
			writers.Wait()
			close(done)
		}()
		select {
		case <-done:
		case <-time.After(finalWriteTimeout):
		}
	}
}

// countFrame counts f by f.charge. A TSO frame counts as its segments.
func (w *worker) countFrame(f *frame) {
	count := accounting.Count{Packets: 1, Bytes: uint64(len(f.data))}
	if f.segmentSize > 0 {
		count = accounting.Count{Packets: uint64(f.tso.GetSegmentCount()), Bytes: uint64(f.tso.GetSegmentedSize())}
	}
	if w.meter.Add(f.charge.accountIndex, f.charge.outcome, count) {
		w.logFrame(f, count)
	}
}

func (w *worker) logFrame(f *frame, count accounting.Count) {
	account := w.meter.GetKey(f.charge.accountIndex)
	for direction, rule := range account.Rules {
		if !account.IsLogged[direction] || !account.IsRuleHit(f.charge.outcome) {
			continue
		}
		event := flowlog.Event{PacketCount: count.Packets, ByteCount: count.Bytes, Key: flowlog.Key{
			PortID: getLocalPortID(&f.origin), SourcePortID: omitOutsideID(f.origin.SourcePortID), DestinationPortID: omitOutsideID(f.charge.destinationPortID),
			NetworkID: rule.NetworkID, RuleID: rule.ID, Tuple: f.header.Tuple, PublicIP: f.charge.publicIP,
			Direction: flowtable.Direction(direction), Action: flowtable.Allow, IsDropped: account.Drop != flowtable.DropNone,
		}}
		if event.IsDropped && (account.Drop == flowtable.DropEgressDenied) == (event.Direction == flowtable.Egress) {
			event.Action = flowtable.Deny
		}
		if flowtable.IsSharedID(f.charge.destinationPortID) && !event.IsDropped {
			event.PublicPort = f.publicPort
		}
		w.flowEvents = append(w.flowEvents, event)
	}
}

// getLocalPortID returns the end of a frame that should be on this host: its source, unless it comes from the tunnel.
func getLocalPortID(origin *flowcache.Origin) uint64 {
	if origin.IsTunnel {
		return origin.DestinationPortID
	}
	return origin.SourcePortID
}

// countDrop counts the drop of f for the switch and for its local port. A frame with a drop counts toward no usage.
func (w *worker) countDrop(f *frame, reason counter) {
	f.isDropped = true
	w.countPortDrops(getLocalPortID(&f.origin), reason, 1)
}

func (w *worker) countTableDrop(f *frame, reason flowtable.DropReason) {
	w.countDrop(f, firstDrop+counter(reason))
}

func (w *worker) countPortDrops(portID uint64, reason counter, packetCount int) {
	if packetCount > 0 {
		w.counters.add(reason, packetCount)
		w.meter.AddDrops(portID, accounting.DropReason(reason), packetCount)
	}
}

// commitCounts ends a batch.
func (w *worker) commitCounts() {
	w.datapath.ledger.Commit(w.meter, w.state.table, w.timer.now)
	if len(w.flowEvents) > 0 {
		w.datapath.flowLog.Add(w.flowEvents, w.state.table)
		w.flowEvents = w.flowEvents[:0]
	}
}

// ReportUsage implements protocol.Accountant.
func (d *Datapath) ReportUsage(table *flowtable.Table, acknowledgedID uint64) *protocol.UsageReport {
	return d.ledger.ReportUsage(acknowledgedID, func(portID uint64) bool {
		_, isLocal := table.GetLocalEndpoint(portID)
		return isLocal
	})
}

// ReportRuleHits implements protocol.Accountant.
func (d *Datapath) ReportRuleHits(networkID uint64) *protocol.RuleHitReport {
	return d.ledger.ReportRuleHits(networkID)
}

// ReportPort implements protocol.Accountant. A synthetic port always has a device and a guest.
func (d *Datapath) ReportPort(table *flowtable.Table, portID uint64) (*protocol.PortReport, error) {
	endpoint, isBound := table.GetLocalEndpoint(portID)
	report := &protocol.PortReport{IsBound: isBound, HasDevice: isBound, HasGuest: isBound, UnloggedPacketCount: d.flowLog.CountLostPackets(portID)}
	d.ledger.ReportPort(table, portID, report)
	if !isBound || d.taps == nil {
		return report, nil
	}
	state := d.publisher.current.Load()
	if state == nil || state.taps[portID] == nil {
		report.HasDevice, report.HasGuest = false, false
		return report, nil
	}
	attachment, err := tap.GetAttachment(portID, endpoint.MAC)
	report.HasDevice, report.HasGuest, report.ForeignMac = attachment.HasDevice, attachment.HasGuest, attachment.ForeignMAC
	return report, err
}

package datapath

import (
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/scheduler"
	"norvale.example/fabric/internal/vswitch/datapath/underlay"
)

// timePerByte converts bytes to the unit of a scheduler.Scheduler. The largest frame stays below its maximum charge.
const timePerByte = 8 * time.Nanosecond

var dropUplinkFull = newDropCounter("uplink_full")

// uplinkQueues is the part of a worker that holds frames while the uplink is full. Tenants with waiting frames
// get equal shares of its bytes, and so do the ports of one tenant. A queued frame later passes all stages again.
type uplinkQueues struct {
	uplink          *underlay.Uplink
	uplinkScheduler *scheduler.Scheduler
	// uplinkPorts has the local ports that have queued a frame since the queues were last empty.
	uplinkPorts map[uint64]*scheduler.Port
	// enqueuedCount is the number of frames that the current batch has queued.
	enqueuedCount int
	// isUplinkAdmitted is set while the worker serves the queues.
	isUplinkAdmitted bool
}

func newUplinkQueues(uplink *underlay.Uplink) uplinkQueues {
	return uplinkQueues{uplink: uplink, uplinkScheduler: scheduler.New(), uplinkPorts: make(map[uint64]*scheduler.Port)}
}

// admitToUplink reports whether f may proceed to the policy stage. Otherwise it queues f.
func (w *worker) admitToUplink(f *frame, result *flowcache.Result) bool {
	if w.isUplinkAdmitted || !w.uplinkScheduler.HasFrames() && w.uplink.CanSend(w.timer.now) || !result.IsTunneled() || f.isCertainlyDenied(result) {
		return true
	}
	port := w.uplinkPorts[f.origin.SourcePortID]
	if port == nil {
		port = w.uplinkScheduler.AddPort(nil)
		w.uplinkScheduler.SetTenant(port, result.SourceTenantID)
		w.uplinkPorts[f.origin.SourcePortID] = port
	}
	isQueued, dropCount := w.uplinkScheduler.Enqueue(port, f.toInput().toQueued(w.timer.now))
	if isQueued {
		w.enqueuedCount++
	} else {
		w.countDrop(f, dropUplinkFull)
	}
	w.counters.add(dropUplinkFull, dropCount)
	return false
}

// serveUplink sends queued frames while the uplink has room, and reports whether it could send more. It runs for a
// quantum, or until it has sent twice what the batch has queued, so that the queues empty once the uplink keeps up.
func (w *worker) serveUplink() (hasMore bool) {
	if len(w.uplinkPorts) == 0 {
		return false
	}
	queues, deadline := w.uplinkScheduler, w.timer.update()+scheduler.Quantum
	w.isUplinkAdmitted, w.isDeliveryAdmitted = true, true
	for dueCount := 2 * w.enqueuedCount; queues.HasReadyPort() && w.uplink.CanSend(w.timer.now); dueCount-- {
		if hasMore = !w.datapath.publisher.isCurrent(w.state) || w.timer.now >= deadline && dueCount <= 0; hasMore {
			break
		}
		w.serveUplinkPort(queues.SelectPort())
	}
	w.isUplinkAdmitted, w.isDeliveryAdmitted, w.enqueuedCount = false, false, 0
	w.flushOutput()
	if !queues.HasFrames() {
		for portID, port := range w.uplinkPorts {
			queues.RemovePort(port)
			delete(w.uplinkPorts, portID)
		}
	} else if !hasMore {
		w.scheduleExactWake(w.uplink.GetRetryTime())
	}
	return hasMore
}

// serveUplinkPort sends the first frame of port, or drops it to shorten a standing queue.
func (w *worker) serveUplinkPort(port *scheduler.Port) {
	isOverdue := w.timer.now-port.GetArrivalTime() > scheduler.MaxDelay && port.IsLong()
	input, sentSize := newInputFrame(w.uplinkScheduler.Dequeue(port)), 0
	if isOverdue {
		w.countPortDrops(input.origin.SourcePortID, dropUplinkFull, 1)
	} else {
		cost := w.measureFrame(&input)
		sentSize = cost.bitCount/8 + cost.packetCount*w.tunnel.getOverhead()
		w.processInput(&input)
	}
	w.uplinkScheduler.Charge(port, time.Duration(sentSize)*timePerByte)
	w.timer.addWork(sentSize)
}

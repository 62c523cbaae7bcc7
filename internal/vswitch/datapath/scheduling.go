package datapath

import (
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/scheduler"
)

const (
	// maxDrainTime bounds the time for which one batch reads a socket.
	maxDrainTime = 3 * scheduler.Quantum
	// maxBypassTime bounds the part of it in which frames are processed without a copy.
	maxBypassTime = 2 * scheduler.Quantum
	// These bound the work that an otherwise idle worker does for one socket without the scheduler.
	maxUnscheduledTime       = scheduler.Quantum
	maxUnscheduledFrameCount = 32
	// maxSocketDelay is the longest backlog that stays in a socket. It saves a TCP stream the copy to its queue.
	maxSocketDelay = time.Millisecond
	// maxFrameGap is the time for which a worker polls a busy device before it flushes.
	maxFrameGap = 8 * time.Microsecond
	// minBulkFrameCount is the number of frames from a device that doubles its turn. Each flush ends GSO messages,
	// which costs both hosts, and a port with expensive frames does not reach the count.
	minBulkFrameCount = 32
	// maxPartSegmentCount bounds the work for one frame. It fits 64 KiB at TCP's default segment size of 536 bytes.
	maxPartSegmentCount = 128
	// minPartSize bounds the number of parts of one TSO frame.
	minPartSize = 1 << 10
)

// drainSocket empties a socket that all ports share, so that a backlog forms in the queues of the ports that cause it.
func (w *worker) drainSocket(reader frameReader, socket *netio.Socket) (hasMore bool) {
	start := w.timer.now
	for isFirstRead := true; ; isFirstRead = false {
		w.batch, hasMore = reader.readFrames(w.batch[:0])
		frames := w.batch
		if isFirstRead && !hasMore {
			frames = w.processUnscheduled(frames, start+maxUnscheduledTime)
		}
		for len(frames) > 0 {
			from, count := w.findSourceRun(frames)
			w.acceptFrames(from, frames[:count], start+maxBypassTime)
			frames = frames[count:]
		}
		w.flushOutput()
		w.timer.update()
		if !hasMore || !w.canContinue(start+maxDrainTime) || isFirstRead && w.isBacklogShort(socket, w.timer.now-start) {
			return hasMore
		}
	}
}

// processUnscheduled processes a few frames that compete with no others, until deadline, and returns the rest. They
// are charged to no port: with cold caches, finding and charging their sources takes as long as their lookups.
func (w *worker) processUnscheduled(frames []inputFrame, deadline time.Duration) []inputFrame {
	if len(frames) > maxUnscheduledFrameCount || w.scheduler.HasFrames() || w.scheduler.HasReadyPort() {
		return frames
	}
	for ; len(frames) > 0 && w.canContinue(deadline); frames = frames[1:] {
		input := &frames[0]
		if input.segmentSize > 0 || w.state.limiters[input.origin.SourcePortID].send != nil {
			break
		}
		w.processInput(input)
		w.timer.addWork(len(input.data))
	}
	return frames
}

// isBacklogShort reports whether the rest of socket takes at most maxSocketDelay, given that the last read took elapsed.
// If any frame is queued, elapsed may not include its processing.
func (w *worker) isBacklogShort(socket *netio.Socket, elapsed time.Duration) bool {
	if w.scheduler.HasFrames() {
		return false
	}
	readSize := 0
	for index := range w.batch {
		readSize += len(w.batch[index].data)
	}
	return time.Duration(socket.GetQueueState().UsedBytes)*elapsed < time.Duration(readSize)*maxSocketDelay
}

// acceptFrames takes consecutive frames of one source from a socket. Until bypassDeadline,
// those of a tenant without a backlog are processed in the socket's buffer. The rest are queued.
func (w *worker) acceptFrames(from *source, frames []inputFrame, bypassDeadline time.Duration) {
	limiter := w.getLimiter(from)
	if w.canContinue(bypassDeadline) && w.scheduler.CanBypass(from.Port) {
		start := w.timer.update()
		for count := 0; len(frames) > 0 && w.canContinue(bypassDeadline); count++ {
			if count%frameGroupSize == 0 {
				w.prefetchFlows(frames[:min(len(frames), frameGroupSize)])
			}
			w.offerFrame(from, limiter, &frames[0])
			frames = frames[1:]
		}
		w.chargeSource(from, start)
	}
	for index := range frames {
		w.enqueueFrame(from, limiter, &frames[index])
	}
}

func (w *worker) markDeviceReadable(portID uint64) {
	// The event may be older than the removal of the device.
	if w.state.taps[portID] != nil {
		w.scheduler.SetReadable(w.findSource(&inputFrame{origin: flowcache.Origin{SourcePortID: portID}}).Port, true)
	}
}

func (w *worker) servePorts() {
	for deadline := w.timer.now + scheduler.Quantum; w.scheduler.HasReadyPort() && w.canContinue(deadline); {
		start := w.timer.now
		from := w.scheduler.SelectPort().Owner.(*source)
		w.serveSource(from, deadline)
		w.flushOutput()
		w.chargeSource(from, start)
	}
}

// serveSource processes the due frames in the queue of from, and then those of its device.
func (w *worker) serveSource(from *source, deadline time.Duration) {
	limiter := w.getLimiter(from)
	device := tapInput{worker: w, portID: from.key.portID, port: w.state.taps[from.key.portID]}
	readCount, lastReadTime := 0, w.timer.now
	for w.canContinue(deadline) || readCount >= minBulkFrameCount && w.canContinue(deadline+scheduler.Quantum) {
		if from.HasFrames() && w.serveQueue(from, limiter) {
			continue
		}
		hasMore := from.IsReadable() && device.port != nil
		if hasMore {
			w.batch, hasMore = device.readFrames(w.batch[:0])
			w.prefetchFlows(w.batch)
			for index := range w.batch {
				w.offerFrame(from, limiter, &w.batch[index])
			}
			w.timer.finishWork()
			if len(w.batch) > 0 {
				readCount, lastReadTime = readCount+len(w.batch), w.timer.now
			}
			hasMore = hasMore || readCount >= frameGroupSize && w.timer.update()-lastReadTime < maxFrameGap
		}
		if !hasMore {
			w.scheduler.SetReadable(from.Port, false)
			return
		}
	}
}

// serveQueue processes or drops the first frames of from. It returns false if limiter delays them.
func (w *worker) serveQueue(from *source, limiter *rateLimiter) bool {
	if limiter != nil {
		dueTime, dropReason := limiter.getDueTime()
		if dueTime-from.GetArrivalTime() > scheduler.MaxDelay {
			if !from.datagram.extendWait(from.PeekData(), dueTime) {
				w.scheduler.Dequeue(from.Port)
				w.countPortDrops(from.key.portID, dropReason, 1)
				w.timer.addWork(0)
				return true
			}
			dueTime += overdueDelay
		}
		if dueTime > w.timer.now {
			w.scheduler.DelayPort(from.Port, dueTime)
			return false
		}
		from.datagram.recordFrame(from.PeekData())
	}
	frames := w.dequeueFrames(from, limiter)
	w.prefetchFlows(frames)
	w.isDeliveryAdmitted = from.key.kind == toLimitedPort
	for index := range frames {
		if from == w.sources.unknown && w.dropIfSourceIsKnown(&frames[index]) {
			continue
		}
		if from.key.kind == fromLocalPort {
			w.consumeRate(limiter, &frames[index])
		}
		w.processInput(&frames[index])
	}
	w.isDeliveryAdmitted = false
	w.timer.update()
	return true
}

// dequeueFrames removes the frames to process together. A limiter admits only one, and a TSO frame is enough work by itself.
func (w *worker) dequeueFrames(from *source, limiter *rateLimiter) []inputFrame {
	w.batch = w.batch[:0]
	for from.HasFrames() && len(w.batch) < frameGroupSize {
		queued := w.scheduler.Dequeue(from.Port)
		w.batch = append(w.batch, newInputFrame(queued))
		if limiter != nil || queued.SegmentSize > 0 {
			break
		}
	}
	return w.batch
}

func (w *worker) chargeSource(from *source, start time.Duration) {
	w.scheduler.Charge(from.Port, w.timer.update()-start)
}

// offerFrame processes a frame that has just been read, or queues it.
func (w *worker) offerFrame(from *source, limiter *rateLimiter, input *inputFrame) {
	if limiter != nil && input.isARP() {
		// A guest that exceeds its limit must not lose its neighbor entries too.
		w.processInput(input)
	} else if w.admitFrame(from, limiter, input) {
		w.consumeRate(limiter, input)
		w.processInput(input)
	}
	w.timer.addWork(len(input.data))
}

// admitFrame reports whether input may be processed at once. Otherwise it queues input. limiter may be nil.
func (w *worker) admitFrame(queue *source, limiter *rateLimiter, input *inputFrame) bool {
	if input.segmentSize > 0 && w.enqueueParts(queue, limiter, input) {
		return false
	}
	if queue.HasFrames() || !limiter.isDue(w.timer.now) {
		w.enqueueFrame(queue, limiter, input)
		return false
	}
	if limiter != nil {
		queue.datagram.recordFrame(input.data)
	}
	return true
}

// enqueueParts splits a TSO frame that has too many segments, or returns false. The guest chooses the segment size,
// so one frame can stand for 8,000 packets. Between its parts, the worker can serve other ports.
func (w *worker) enqueueParts(queue *source, limiter *rateLimiter, input *inputFrame) bool {
	tso, isValid := input.parseTSO()
	if !isValid {
		return false
	}
	segmentCount := maxPartSegmentCount
	if limiter != nil {
		segmentCount = min(segmentCount, max(limiter.getPartSegmentCount(measureTSO(&tso)), minPartSize/input.segmentSize, 1))
	}
	if tso.GetSegmentCount() <= segmentCount {
		return false
	}
	if w.splitBuffer == nil {
		w.splitBuffer = make([]byte, tapBufferSize)
	}
	tso.Split(segmentCount, w.splitBuffer, func(part []byte) {
		w.enqueueFrame(queue, limiter, &inputFrame{data: part, origin: input.origin, segmentSize: input.segmentSize})
	})
	return true
}

func (w *worker) enqueueFrame(queue *source, limiter *rateLimiter, input *inputFrame) {
	isQueued, evictedCount := w.scheduler.Enqueue(queue.Port, input.toQueued(w.timer.now))
	w.counters.add(dropOverload, evictedCount)
	if isQueued {
		return
	}
	dropReason := dropOverload
	if !limiter.isDue(w.timer.now) {
		_, dropReason = limiter.getDueTime()
	}
	portID := queue.key.portID
	if queue.key.kind == fromRemotePort {
		portID = input.origin.DestinationPortID
	}
	w.countPortDrops(portID, dropReason, 1)
}

package datapath

import (
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/tap"
)

const (
	// tapBufferSize exceeds the largest TSO frame with its headers.
	tapBufferSize = 65 << 10
	// tapGroupSize is the number of bytes after which a group takes no further frame.
	tapGroupSize = 16 << 10
	// maxNonOffloadFrameCount bounds the writes that a worker has not yet timed.
	maxNonOffloadFrameCount = 32
)

// A tapInput is the frameReader of one TAP device.
type tapInput struct {
	worker *worker
	portID uint64
	port   *tap.Port
}

// readFrames reads one group. A system call displaces the pipeline from the processor's caches and
// predictors, so a group takes less time than its frames one by one. A TSO frame is enough work to end the group.
func (t *tapInput) readFrames(frames []inputFrame) (batch []inputFrame, hasMore bool) {
	w := t.worker
	for count, offset := 0, 0; count < frameGroupSize && offset <= tapGroupSize; count++ {
		buffer := w.tapBuffer[offset : offset+tapBufferSize]
		length, err := t.port.Device.Read(buffer)
		if err != nil {
			w.datapath.taps.ReportFailure(t.port)
		}
		if length == 0 {
			return frames, false
		}
		offset += length
		w.counters.add(receivedPackets, 1)
		data, segmentSize, ok := packet.StripVirtioHeader(buffer[:length:length])
		if !ok {
			w.countPortDrops(t.portID, dropInvalidOffload, 1)
			w.timer.addWork(length)
			continue
		}
		frames = append(frames, inputFrame{data: data, segmentSize: segmentSize, origin: flowcache.Origin{SourcePortID: t.portID}})
		if segmentSize > 0 {
			break
		}
	}
	return frames, true
}

// tapOutput writes frames to TAP devices in order. It joins consecutive TCP segments from the tunnel.
type tapOutput struct {
	writer    netio.TAPWriter
	worker    *worker
	coalescer packet.Coalescer
	// pendingDevice is the destination of the pendingCount segments in coalescer, or nil.
	pendingDevice  *netio.TAP
	pendingOrigin  flowcache.Origin
	pendingLimiter *rateLimiter
	pendingCount   int
	pendingCharge  charge
	// pendingOutside is the first segment if it comes from a gateway. It is translated last, because the others are compared with it.
	pendingOutside frame
	tsoHeader      [packet.VirtioHeaderSize]byte
	// nonOffloadFrames has the frames without offloads.
	nonOffloadFrames netio.TAPBatch
}

// appendSegment adds f to the pending frame if it is that frame's next segment.
func (o *tapOutput) appendSegment(f *frame) bool {
	if o.pendingDevice == nil || f.origin != o.pendingOrigin || !o.pendingLimiter.isDue(o.worker.timer.now) {
		return false
	}
	if !o.coalescer.Append(f.data, &f.header) {
		return false
	}
	o.worker.consumeRate(o.pendingLimiter, &inputFrame{data: f.data})
	o.pendingCount++
	f.charge = o.pendingCharge
	if o.pendingOutside.rewrite.End != 0 {
		f.header.Tuple = o.pendingOutside.header.Tuple
	}
	return true
}

func (o *tapOutput) addFrame(f *frame, portID uint64) {
	port := o.worker.state.taps[portID]
	if port == nil {
		o.worker.countPortDrops(portID, dropPortDetached, 1)
		return
	}
	device := port.Device
	o.flushSegments()
	o.pendingLimiter = o.worker.countDelivery(f, portID)
	switch {
	// Only the buffers of tunnel packets stay valid until the end of the batch.
	case f.origin.IsTunnel && o.coalescer.Start(f.data, &f.header):
		o.flushNonOffloadFrames()
		o.pendingDevice, o.pendingOrigin, o.pendingCount, o.pendingCharge = device, f.origin, 1, f.charge
		if f.rewrite.End != 0 {
			o.pendingOutside = *f
		}
	case f.segmentSize > 0:
		o.flushNonOffloadFrames()
		o.countWrite(o.writer.Write(device, o.tsoHeader[:], f.tso.PrepareOffload(&o.tsoHeader)), 1)
	default:
		f.applyRewrite()
		// Copying a small frame is cheaper than a vectored write.
		var emptyHeader [packet.VirtioHeaderSize]byte
		o.nonOffloadFrames.Add(device, emptyHeader[:], f.data)
		if o.nonOffloadFrames.Len() == maxNonOffloadFrameCount {
			o.flushNonOffloadFrames()
		}
	}
}

// flush needs no order, because at most one of the two kinds of frames waits.
func (o *tapOutput) flush() {
	o.flushNonOffloadFrames()
	o.flushSegments()
}

func (o *tapOutput) flushNonOffloadFrames() {
	writtenCount, refusedCount := o.nonOffloadFrames.Flush()
	o.countWrite(true, writtenCount)
	o.countWrite(false, refusedCount)
}

func (o *tapOutput) flushSegments() {
	if o.pendingDevice != nil {
		o.pendingOutside.applyRewrite()
		o.pendingOutside.rewrite.End = 0
		o.countWrite(o.writer.Write(o.pendingDevice, o.coalescer.Finish()...), o.pendingCount)
		o.pendingDevice = nil
	}
}

func (o *tapOutput) countWrite(isWritten bool, packetCount int) {
	if isWritten {
		o.worker.counters.add(deliveredPackets, packetCount)
	} else {
		o.worker.counters.add(dropPortDetached, packetCount)
	}
}

func (o *tapOutput) close() {}

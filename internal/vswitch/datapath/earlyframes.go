package datapath

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/pathmtu"
)

const (
	maxEarlyFrameCount      = 1024
	earlyFrameCheckInterval = 5 * time.Millisecond
	// maxEarlyFrameSize exceeds what an ICMP error quotes.
	maxEarlyFrameSize = packet.EthernetHeaderSize + pathmtu.MinMTU
)

// An earlyFrameKey has no transport ports, because a guest caches the path MTU by destination address.
type earlyFrameKey struct {
	path          *pathmtu.Path
	sourcePortID  uint64
	destinationIP packet.Address
}

// An earlyFrame is the start of a frame with the DF bit that was tunneled before its path's first measurement had ended.
type earlyFrame struct {
	frame
	packetSize int
}

// recordEarlyFrame keeps f, unless a frame of the same key is at least as large.
func (w *worker) recordEarlyFrame(f *frame, path *pathmtu.Path) {
	key, packetSize := earlyFrameKey{path, f.origin.SourcePortID, f.header.DestinationIP}, f.getPacketSize()
	coveredSize := pathmtu.MinMTU - w.tunnel.getOverhead()
	if known := w.earlyFrames[key]; known != nil {
		coveredSize = known.packetSize
	}
	if packetSize <= coveredSize || len(w.earlyFrames) == maxEarlyFrameCount {
		return
	}
	header := f.header
	header.End = min(header.End, maxEarlyFrameSize)
	w.earlyFrames[key] = &earlyFrame{frame{data: slices.Clone(f.data[:header.End]), origin: f.origin, header: header}, packetSize}
}

// answerEarlyFrames sends the ICMP errors for the frames that their measured paths cannot have carried.
func (w *worker) answerEarlyFrames() {
	if len(w.earlyFrames) == 0 {
		return
	}
	if w.timer.now >= w.earlyFrameCheckTime {
		w.earlyFrameCheckTime = w.timer.now + earlyFrameCheckInterval
		for key, early := range w.earlyFrames {
			if !key.path.IsMeasured() {
				continue
			}
			if mtu := key.path.GetMTU() - w.tunnel.getOverhead(); early.packetSize > mtu {
				w.answerOversized(&early.frame, mtu)
			}
			delete(w.earlyFrames, key)
		}
		w.flushOutput()
	}
	w.scheduleWake(w.earlyFrameCheckTime)
}

package datapath

import (
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/pathmtu"
	"norvale.example/fabric/internal/vswitch/datapath/scheduler"
)

// An inputFrame is a frame that has been read and not yet parsed.
type inputFrame struct {
	data   []byte
	origin flowcache.Origin
	// segmentSize is nonzero for a TSO frame.
	segmentSize int
	// direction is set for a frame from the tunnel.
	direction packet.Direction
}

func newInputFrame(queued scheduler.Frame) inputFrame {
	return inputFrame{data: queued.Data, origin: queued.Origin, segmentSize: queued.SegmentSize, direction: queued.Direction}
}

func (f *inputFrame) toQueued(arrivalTime time.Duration) *scheduler.Frame {
	return &scheduler.Frame{Data: f.data, Origin: f.origin, SegmentSize: f.segmentSize, ArrivalTime: arrivalTime, Direction: f.direction}
}

// A frameReader receives frames for one worker.
type frameReader interface {
	// readFrames appends a bounded number of frames to frames, and reports whether more may be queued. It does not
	// block. It counts what it receives, and what it drops. The data is valid until the worker's next read.
	readFrames(frames []inputFrame) (batch []inputFrame, hasMore bool)
}

// A batchWriter queues the output of one worker.
type batchWriter interface {
	// flush sends the queued frames. Until then, the writer may refer to the data of frames from a tunnel.
	flush()
	close()
}

// A portWriter delivers frames to the local ports.
type portWriter interface {
	batchWriter
	addFrame(f *frame, portID uint64)
}

// An encapsulation carries frames between hosts.
type encapsulation interface {
	frameReader
	batchWriter
	// getOverhead returns the length of an outer IP packet minus that of the inner one.
	getOverhead() int
	// addFrame queues f for the host at output.Remote, as packets that fit the path.
	addFrame(f *frame, result *flowcache.Result, output *flowcache.Output)
	// findPathMTU returns the largest inner packet for remote. It also returns the path until its first measurement has ended.
	findPathMTU(f *frame, remote netio.Address) (unmeasured *pathmtu.Path, mtu int)
	// sendFrame queues f as packets of at most mtu bytes, whatever its DF bit. flowHash selects among the paths.
	sendFrame(f *frame, header packet.TunnelHeader, remote netio.Address, flowHash uint32, mtu int)
}

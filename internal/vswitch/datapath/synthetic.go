package datapath

import (
	"encoding/binary"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

// syntheticHeaderSize covers the port id and the version.
const syntheticHeaderSize = 16

// syntheticOutsideID is the port id of the frames between a synthetic gateway and the outside.
const syntheticOutsideID = 0

var (
	dropMalformedSynthetic   = newDropCounter("malformed_synthetic")
	dropUnknownSyntheticPeer = newDropCounter("unknown_synthetic_peer")
)

func (d *Datapath) openSyntheticSocket() (err error) {
	if d.config.SyntheticAddress.IsValid() {
		d.syntheticSockets, err = netio.Listen(d.config.SyntheticAddress, 1)
	}
	return err
}

// syntheticPorts is one worker's frameReader and portWriter for all synthetic ports.
type syntheticPorts struct {
	worker *worker
	peer   netio.Address
	sender *netio.Sender
}

func newSyntheticPorts(w *worker) *syntheticPorts {
	return &syntheticPorts{
		worker: w,
		peer:   netio.NewAddress(w.datapath.config.SyntheticPeerAddress),
		sender: netio.NewSender(w.datapath.syntheticSockets, w.countSendFailures),
	}
}

func (s *syntheticPorts) flush() { s.sender.Flush() }

func (s *syntheticPorts) close() { s.sender.Close() }

func (s *syntheticPorts) readFrames(frames []inputFrame) (batch []inputFrame, hasMore bool) {
	w := s.worker
	if hasMore = w.receiver.Receive(w.datapath.syntheticSockets[0]); !hasMore {
		w.gateway.inboundShedder.NoteEmptyQueue()
	}
	for source, datagram := range w.receiver.Datagrams() {
		w.counters.add(receivedPackets, 1)
		switch {
		case source != s.peer:
			w.counters.add(dropUnknownSyntheticPeer, 1)
		case len(datagram) < syntheticHeaderSize || binary.BigEndian.Uint64(datagram[8:]) != 0:
			w.counters.add(dropMalformedSynthetic, 1)
		case binary.BigEndian.Uint64(datagram) == syntheticOutsideID && w.state.table.HasGatewayTable():
			if w.checkUplink() {
				w.gateway.handleOutsideFrame(datagram[syntheticHeaderSize:], 0)
			}
		default:
			origin := flowcache.Origin{SourcePortID: binary.BigEndian.Uint64(datagram)}
			frames = append(frames, inputFrame{data: datagram[syntheticHeaderSize:], origin: origin})
		}
	}
	return frames, hasMore
}

func (s *syntheticPorts) addFrame(f *frame, portID uint64) {
	s.worker.counters.add(deliveredPackets, 1)
	s.worker.countDelivery(f, portID)
	f.applyRewrite()
	datagram := s.sender.Reserve(0, s.peer, syntheticHeaderSize+len(f.data))
	binary.BigEndian.PutUint64(datagram, portID)
	binary.BigEndian.PutUint64(datagram[8:], s.worker.state.table.Version())
	copy(datagram[syntheticHeaderSize:], f.data)
}

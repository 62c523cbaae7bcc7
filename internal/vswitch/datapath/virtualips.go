package datapath

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/ownership"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/responder"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// A worker holds the first frames for a virtual IP until it knows the owner. Losing a SYN would cost its guest a second.
	maxHeldSize, maxHeldSizePerVirtualIP = 4 << 20, 256 << 10
	heldFrameOverhead                    = 2 << 10
	maxHoldTime                          = time.Second
)

// A heldQueue has the frames that wait for the owner of one virtual IP.
type heldQueue struct {
	publicIP netip.Addr
	deadline time.Duration
	size     int
	frames   []inputFrame
}

// workerOwnership is the part of a worker that virtual IPs use.
type workerOwnership struct {
	owners     *ownership.Reader
	heldQueues map[uint64]*heldQueue
	heldSize   int
	// pendingPolls is set by any goroutine. Polls that it replaces count as missed.
	pendingPolls atomic.Pointer[[]ownership.Poll]
}

func (d *Datapath) createOwnershipTracker() error {
	d.ownership = ownership.NewTracker(ownership.Config{
		Monitor: d.underlay.Monitor, GetTable: d.publisher.getTable,
		SendPolls: func(polls []ownership.Poll) {
			d.workers[0].pendingPolls.Store(&polls)
			d.workers[0].poller.Wake()
		},
	})
	return nil
}

// FindOwner implements protocol.Prober.
func (d *Datapath) FindOwner(table *flowtable.Table, virtualIPID uint64) (portID uint64) {
	owners := d.ownership.NewReader()
	for start := time.Now(); ; time.Sleep(minWakeInterval) {
		if portID, isResolved := owners.GetOwner(table, virtualIPID, netip.Addr{}); isResolved || time.Since(start) > maxHoldTime {
			return portID
		}
	}
}

// CountOwnedVirtualIPs returns the number of virtual IPs whose owner is a local port.
func (d *Datapath) CountOwnedVirtualIPs() int { return d.ownership.CountOwned() }

// lookUpOwnerFlow repeats the lookup of key for the owner of the virtual IP in result. Each candidate has its own cache entry, so a
// failover invalidates none. Without an owner, it returns result.
func (w *worker) lookUpOwnerFlow(key *flowcache.Key, result *flowcache.Result) *flowcache.Result {
	if key.DestinationPortID, _ = w.owners.GetOwner(w.state.table, result.DestinationPortID, netip.Addr{}); key.DestinationPortID != 0 {
		result, _ = w.cache.Lookup(w.state.table, key)
	}
	return result
}

// holdFrame keeps a copy of a frame without an owner if one may still be found, and otherwise counts a drop.
// publicIP is set for a frame of the gateway.
func (w *worker) holdFrame(f *frame, virtualIPID uint64, publicIP netip.Addr) {
	queue, size := w.heldQueues[virtualIPID], len(f.data)+heldFrameOverhead
	if queue == nil {
		queue = &heldQueue{publicIP: publicIP, deadline: w.timer.now + maxHoldTime}
	}
	// The owner may have been found since the caller's lookup.
	ownerID, isResolved := w.owners.GetOwner(w.state.table, virtualIPID, publicIP)
	isFull := queue.size+size > maxHeldSizePerVirtualIP || w.heldSize+size > maxHeldSize
	if isFull || isResolved && ownerID == 0 || w.heldQueues == nil || queue.publicIP != publicIP {
		w.countTableDrop(f, flowtable.DropNoOwner)
		return
	}
	held := *f.toInput()
	held.data = slices.Clone(f.data)
	queue.frames, queue.size, w.heldSize = append(queue.frames, held), queue.size+size, w.heldSize+size
	w.heldQueues[virtualIPID] = queue
	w.scheduleWake(w.timer.now)
}

// serveVirtualIPs runs at the start of each batch, so that held frames precede later ones.
func (w *worker) serveVirtualIPs() {
	if w.pendingPolls.Load() != nil {
		w.sendPolls()
	}
	if w.heldSize > 0 {
		w.releaseHeldFrames()
	}
}

func (w *worker) releaseHeldFrames() {
	queues := w.heldQueues
	w.heldQueues = nil // No frame is held twice.
	for virtualIPID, queue := range queues {
		if _, isResolved := w.owners.GetOwner(w.state.table, virtualIPID, queue.publicIP); !isResolved && w.timer.now < queue.deadline {
			w.scheduleWake(w.timer.now)
			continue
		}
		for index := range queue.frames {
			if input := &queue.frames[index]; queue.publicIP.IsValid() {
				w.gateway.releaseFrame(input)
			} else {
				w.processInput(input)
			}
		}
		w.heldSize -= queue.size
		delete(queues, virtualIPID)
	}
	w.heldQueues = queues
	w.flushOutput()
}

func (w *worker) sendPolls() {
	polls := w.pendingPolls.Swap(nil)
	if polls == nil {
		return
	}
	for _, poll := range *polls {
		request := responder.Request{Table: w.state.table, PortID: poll.PortID}
		if w.datapath.taps == nil || w.state.taps[poll.PortID] != nil {
			w.sendReply(&frame{origin: flowcache.Origin{SourcePortID: poll.PortID}}, request.AppendPoll(w.replyBuffer, poll.Address))
		}
	}
	w.flushOutput()
}

// recordEvidence reports whether the sender of f is a local candidate for address.
func (w *worker) recordEvidence(f *frame, address [4]byte, evidence ownership.Evidence) bool {
	source, found := w.state.table.GetLocalEndpoint(f.origin.SourcePortID)
	return found && !f.origin.IsTunnel && source.MAC == packet.GetSourceMAC(f.data) &&
		w.datapath.ownership.RecordEvidence(w.state.table, &source, netip.AddrFrom4(address), evidence)
}

// recordARP reports whether an ARP frame of a local port announces one of its virtual IPs, or answers a poll.
func (w *worker) recordARP(f *frame) bool {
	arp, isValid := packet.ParseARP(f.data)
	switch {
	case !isValid || !w.state.table.HasVirtualIPs():
		return false
	case arp.SenderIP == arp.TargetIP:
		return w.recordEvidence(f, arp.SenderIP, ownership.Announcement)
	default:
		return arp.IsReply && w.recordEvidence(f, arp.SenderIP, ownership.PollReply)
	}
}

// recordAdvertisement takes a VRRP packet of a local port. Its claim does not depend on whether another candidate gets it.
func (w *worker) recordAdvertisement(f *frame) {
	advertisement, _ := f.header.ParseAdvertisement(f.data)
	evidence := ownership.Announcement
	if advertisement.Priority == 0 {
		evidence = ownership.Resignation
	}
	for address := range advertisement.Addresses {
		w.recordEvidence(f, address, evidence)
	}
}

// copyToCandidates takes a copy of a multicast advertisement through the stages for each other candidate.
func (w *worker) copyToCandidates(f *frame) {
	portIDs := w.state.table.ListFellowCandidates(f.origin.SourcePortID)
	if len(portIDs) == 0 || f.header.IsFragment() {
		w.countTableDrop(f, flowtable.DropNoDestination)
		return
	}
	for _, portID := range portIDs {
		copied := &frame{data: slices.Clone(f.data), origin: f.origin}
		copied.origin.DestinationPortID = portID
		w.processFrame(copied)
	}
}

package datapath

import (
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/services"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	serviceReplyCapacity = 4096
	// maxServiceRepliesPerBatch bounds the time that they take from the ports.
	maxServiceRepliesPerBatch = 32
)

var dropServiceLimit = newDropCounter("service_limit")

type serviceReply struct {
	portID uint64
	frame  []byte
}

// guestServices connects the workers with the DNS and metadata servers. The first worker delivers all replies.
type guestServices struct {
	services       *services.Server
	serviceReplies chan serviceReply
}

func (d *Datapath) createServices() error {
	d.serviceReplies = make(chan serviceReply, serviceReplyCapacity)
	d.services = services.New(services.Config{
		Options: d.config.Services, GetTable: d.publisher.getTable, GetMTU: d.GetGuestMTU, SendFrame: d.queueServiceReply, Logger: d.config.Logger,
	})
	return nil
}

// CheckServices returns an error while guests cannot reach the metadata service.
func (d *Datapath) CheckServices() error { return d.services.Check() }

func (d *Datapath) queueServiceReply(portID uint64, frame []byte) (isQueued bool) {
	select {
	case d.serviceReplies <- serviceReply{portID, frame}:
		d.workers[0].poller.Wake()
		return true
	default:
		return false
	}
}

// submitToService reports whether f, whose next hop is flowtable.NextHopService, is for DNS or metadata.
func (w *worker) submitToService(f *frame, result *flowcache.Result) bool {
	if result.Drop != flowtable.DropNoDestination || f.header.IsFragment() {
		return false // Any other reason means that the source address is not permitted.
	}
	source, _ := w.state.table.GetLocalEndpoint(f.origin.SourcePortID)
	flow := flowtable.Flow{
		SourceIP: f.header.SourceIP.ToAddr(), DestinationIP: f.header.DestinationIP.ToAddr(),
		Protocol: f.header.Protocol, DestinationPort: f.header.DestinationPort,
	}
	service := flow.SelectService(&source)
	if service != flowtable.ServiceNone && !w.datapath.services.Submit(source.ID, service, f.data, &f.header) {
		w.countDrop(f, dropServiceLimit)
	}
	return service != flowtable.ServiceNone
}

// deliverServiceReplies reports whether more wait. A port that has since left the host, or has been disabled, gets none.
func (w *worker) deliverServiceReplies() (hasMore bool) {
	replies := w.datapath.serviceReplies
	if len(replies) == 0 || w != w.datapath.workers[0] {
		return false
	}
	for range min(len(replies), maxServiceRepliesPerBatch) {
		reply := <-replies
		if port, isLocal := w.state.table.GetLocalEndpoint(reply.portID); isLocal && !port.Disabled {
			w.sendReply(&frame{origin: flowcache.Origin{SourcePortID: reply.portID}}, append(w.replyBuffer, reply.frame...))
		}
	}
	w.flushOutput()
	return len(replies) > 0
}

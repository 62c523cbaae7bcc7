package schedule

import (
	"context"
	"fmt"
	"sync"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
)

const (
	firstClientPort       = 50000
	retransmissionTimeout = 50 * time.Millisecond
	segmentSize           = 700
)

// An endpoint is one end of a TCP connection.
type endpoint struct {
	machine *machine
	// next is the endpoint's next segment, with its sequence number.
	next synthetic.Datagram
}

// A connection is a TCP connection between two synthetic ports. Only the client's direction is
// allowed by a rule, so a segment of the server passes only while both switches track the connection.
type connection struct {
	// mutex makes one goroutine at a time use the connection.
	mutex          sync.Mutex
	client, server endpoint
	delivered      chan synthetic.Datagram
	segmentCount   int
	// tenant and trace describe its first packet.
	tenant string
	trace  client.TraceRequest
}

// transmitSegment sends a segment until the other end receives it.
func (c *connection) transmitSegment(ctx context.Context, sender, receiver *endpoint, flags uint8, size int) error {
	segment := sender.next
	segment.TCPFlags, segment.Payload = flags, make([]byte, size)
	if flags&synthetic.FlagACK != 0 {
		segment.Acknowledgment = receiver.next.Sequence
	}
	for retransmission := time.After(0); ; {
		select {
		case <-retransmission:
			if err := sender.machine.Ports.Send(segment); err != nil {
				return err
			}
			retransmission = time.After(retransmissionTimeout)
		case actual := <-c.delivered:
			if actual.PortID != receiver.next.PortID || actual.Sequence != segment.Sequence || len(actual.Payload) != size {
				continue
			}
			sender.next.Sequence += uint32(size)
			if flags&synthetic.FlagSYN != 0 {
				sender.next.Sequence++
			}
			c.segmentCount++
			return nil
		case <-ctx.Done():
			return fmt.Errorf("no segment passes from port %d on %s to port %d on %s",
				segment.SourcePort, sender.machine, segment.DestinationPort, receiver.machine)
		}
	}
}

func (c *connection) performHandshake(ctx context.Context) error {
	if err := c.transmitSegment(ctx, &c.client, &c.server, synthetic.FlagSYN, 0); err != nil {
		return err
	}
	if err := c.transmitSegment(ctx, &c.server, &c.client, synthetic.FlagSYN|synthetic.FlagACK, 0); err != nil {
		return err
	}
	return c.transmitSegment(ctx, &c.client, &c.server, synthetic.FlagACK, 0)
}

// exchangeData lets the server send first, because a segment of the client could recreate a lost entry.
func (c *connection) exchangeData(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.transmitSegment(ctx, &c.server, &c.client, synthetic.FlagACK, segmentSize); err != nil {
		return err
	}
	return c.transmitSegment(ctx, &c.client, &c.server, synthetic.FlagACK, segmentSize)
}

// openConnections opens two connections from each machine to each machine. One of each pair exchanges
// data until the run ends, and the other is idle between the calls of checkConnections.
func (r *run) openConnections() (connections []*connection) {
	c := &creation{policy: &r.policy}
	var hostNames []string
	for _, m := range r.machines {
		hostNames = append(hostNames, m.HostName, m.HostName)
	}
	network, ports := c.addNetwork(c.addTenant("connections"), hostNames...)
	serverPort := uint16(*c.addRule(network, client.ProtocolTCP).Rule.PortMin)
	if !r.commitCreation(c) {
		r.reportViolation(checkWritesResume, "the creation of a tenant failed in a healthy cluster")
		return nil
	}
	for index := range 2 * len(r.machines) * len(r.machines) {
		clientIndex, serverIndex := index/2/len(r.machines), index/2%len(r.machines)
		source, destination := ports[2*clientIndex].Port, ports[2*serverIndex+1].Port
		request := synthetic.NewUDPDatagram(source, destination, uint16(firstClientPort+index), serverPort, "")
		request.Protocol = synthetic.TCP
		reply := synthetic.Datagram{PortID: destination.ID, Packet: request.BuildReply()}
		request.Sequence, reply.Sequence = r.random.Uint32(), r.random.Uint32()
		connections = append(connections, &connection{
			client: endpoint{r.machines[clientIndex], request}, server: endpoint{r.machines[serverIndex], reply},
			delivered: make(chan synthetic.Datagram, 16), tenant: network.Deletion.Tenant,
			trace: client.TraceRequest{Port: source.Name, DestinationIP: destination.IP, Protocol: client.ProtocolTCP, DestinationPort: serverPort},
		})
	}
	r.tasks.Go(func() { r.dispatchSegments(connections) })
	for index, opened := range connections {
		if err := r.callWithTimeout(r.config.Timeout, opened.performHandshake); err != nil {
			r.reportViolation(checkConnections, "handshake: %v", err)
		} else if index%2 == 0 {
			r.tasks.Go(func() {
				for clock.Sleep(r.ctx, pollInterval) == nil {
					_ = r.callWithTimeout(r.config.Timeout, opened.exchangeData) // checkConnections reports a lost connection.
				}
			})
		}
	}
	return connections
}

func (r *run) dispatchSegments(connections []*connection) {
	for {
		select {
		case segment := <-r.prober.segments:
			select {
			case connections[max(segment.SourcePort, segment.DestinationPort)-firstClientPort].delivered <- segment:
			default: // The sender retransmits.
			}
		case <-r.ctx.Done():
			return
		}
	}
}

func (r *run) checkConnections(connections []*connection) {
	segmentCount := 0
	for _, c := range connections {
		if err := r.callWithTimeout(r.config.Timeout, c.exchangeData); err != nil {
			r.reportViolation(checkConnections, "after %s: %v", r.config.Timeout, err)
		}
		c.mutex.Lock()
		segmentCount += c.segmentCount
		c.mutex.Unlock()
	}
	r.report.Counts["connections"], r.report.Counts["tcp_segments"] = len(connections), segmentCount
}

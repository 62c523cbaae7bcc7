package demo

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"time"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
)

const (
	clientPort  = 40000
	servicePort = 5432
	// A flow is tested with packetCount packets, each of which gets packetTimeout to arrive.
	packetCount   = 20
	packetTimeout = 15 * time.Millisecond
)

// sockets holds the synthetic peer socket of every switch, by host name.
type sockets struct {
	connections map[string]*synthetic.Conn
	deliveries  chan synthetic.Datagram
	testCount   int
}

// dialSwitches opens sockets that are closed when ctx ends.
func (s *sockets) dialSwitches(ctx context.Context, switches []*cluster.Switch) error {
	s.connections, s.deliveries = map[string]*synthetic.Conn{}, make(chan synthetic.Datagram)
	for _, target := range switches {
		connection, err := target.DialSynthetic()
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		s.connections[target.Name] = connection
		go s.forwardDeliveries(ctx, connection)
	}
	return nil
}

func (s *sockets) forwardDeliveries(ctx context.Context, connection *synthetic.Conn) {
	for {
		datagram, err := connection.Receive(timeout)
		if err != nil {
			return
		}
		select {
		case s.deliveries <- datagram:
		case <-ctx.Done():
		}
	}
}

// expectDelivery sends until packetCount packets have arrived, all of them at destination.
func (d *demo) expectDelivery(source, destination string) {
	d.testFlow(source, destination, func(delivered synthetic.Datagram) bool { return delivered.PortID == d.ports[destination].ID })
}

// expectDrop sends packetCount packets to the addresses of destination. None may arrive at any port.
func (d *demo) expectDrop(source, destination string) { d.testFlow(source, destination, nil) }

func (d *demo) testFlow(source, destination string, isExpected func(synthetic.Datagram) bool) {
	if sender, receiver := d.ports[source], d.ports[destination]; d.err == nil {
		description := fmt.Sprintf("%-8s -> %s:%d (%s)", source, receiver.IP, servicePort, destination)
		d.testDatagram(sender.Host, synthetic.NewUDPDatagram(sender, receiver, clientPort, servicePort, ""), description, isExpected)
	}
}

// testDatagram repeats sent until packetCount copies have arrived as isExpected requires. If that is nil, none of packetCount may arrive.
func (d *demo) testDatagram(host string, sent synthetic.Datagram, description string, isExpected func(synthetic.Datagram) bool) {
	d.sockets.testCount++
	sent.Payload = []byte(strconv.Itoa(d.sockets.testCount))
	sentCount, deliveredCount := 0, 0
	for ; d.err == nil && deliveredCount < packetCount && (isExpected != nil || sentCount < packetCount); sentCount++ {
		d.err = d.sockets.connections[host].Send(sent)
		select {
		case delivered := <-d.sockets.deliveries:
			if !bytes.Equal(delivered.Payload, sent.Payload) {
				continue
			}
			if deliveredCount++; isExpected == nil || !isExpected(delivered) {
				d.err = fmt.Errorf("%s: a packet from %s to %s was delivered to port id %d",
					description, delivered.SourceIP, delivered.DestinationIP, delivered.PortID)
			}
		case <-time.After(packetTimeout):
		case <-d.ctx.Done():
			d.err = fmt.Errorf("send %s: %w", description, context.Cause(d.ctx))
		}
	}
	d.printLine("   %s: %d packets sent, %d delivered", description, sentCount, deliveredCount)
}

package demo

import (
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
	d.testFlow(source, destination, d.ports[destination].ID, func(_, deliveredCount int) bool { return deliveredCount == packetCount })
}

// expectDrop sends packetCount packets to the addresses of destination. None may arrive at any port.
func (d *demo) expectDrop(source, destination string) {
	const noPortID = 0
	d.testFlow(source, destination, noPortID, func(sentCount, _ int) bool { return sentCount == packetCount })
}

func (d *demo) testFlow(source, destination string, expectedPortID uint64, isFinished func(sentCount, deliveredCount int) bool) {
	d.sockets.testCount++
	payload := strconv.Itoa(d.sockets.testCount)
	sender, receiver := d.ports[source], d.ports[destination]
	sentCount, deliveredCount := 0, 0
	for ; d.err == nil && !isFinished(sentCount, deliveredCount); sentCount++ {
		d.err = d.sockets.connections[sender.Host].Send(synthetic.NewUDPDatagram(sender, receiver, clientPort, servicePort, payload))
		select {
		case delivered := <-d.sockets.deliveries:
			if string(delivered.Payload) != payload {
				continue
			}
			if deliveredCount++; delivered.PortID != expectedPortID {
				d.err = fmt.Errorf("a packet from %s to %s was delivered to port id %d", source, destination, delivered.PortID)
			}
		case <-time.After(packetTimeout):
		case <-d.ctx.Done():
			d.err = fmt.Errorf("send from %s to %s: %w", source, destination, context.Cause(d.ctx))
		}
	}
	d.printLine("   %-8s -> %s:%d (%s): %d packets sent, %d delivered", source, receiver.IP, servicePort, destination, sentCount, deliveredCount)
}

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
)

const (
	echoPort      = 7
	probeInterval = time.Millisecond
	// A probe is lost if it has no reply probeTimeout after the last one was sent.
	probeTimeout          = time.Second
	victimConnectionCount = 30_000
	revocationTrialCount  = 21
)

// A victim is the tenant whose service is measured while another tenant of the same two hosts floods.
type victim struct {
	env               *environment
	fabric            *fabricSystem
	guests            [2]*testbed.Namespace
	requests, replies *generator
}

func startVictim(ctx context.Context, e *environment, f *fabricSystem) (_ *victim, err error) {
	v := &victim{env: e, fabric: f}
	for index := range v.guests {
		v.guests[index], err = e.AddNamespace()
		if err != nil {
			return nil, err
		}
	}
	if err := errors.Join(f.attachGuests(ctx, changingTenant, v.guests), assignAddresses(v.guests)); err != nil {
		return nil, err
	}
	var replyErr error
	v.requests, err = newGenerator(e, v.guests, 0)
	v.replies, replyErr = newGenerator(e, v.guests, 1)
	return v, errors.Join(err, replyErr, v.putEchoRule(ctx), v.guests[1].Call(func() error { return startEchoServer(e.Testbed) }), e.startTCPServer(ctx, v.guests))
}

func (v *victim) putEchoRule(ctx context.Context) error {
	rule := newRule("echo", client.ProtocolUDP, echoPort, 1)
	return v.fabric.Enforce(ctx, client.Operation{Type: client.OperationRulePut, Tenant: changingTenant, Rule: &rule})
}

func startEchoServer(bed *testbed.Testbed) error {
	server, err := net.ListenUDP("udp4", &net.UDPAddr{Port: echoPort})
	if err != nil {
		return err
	}
	bed.AddCleanup(server.Close)
	go func() {
		var message [8]byte
		for {
			_, source, err := server.ReadFromUDPAddrPort(message[:])
			if err != nil {
				return
			}
			_, _ = server.WriteToUDPAddrPort(message[:], source) // A failure counts as loss.
		}
	}()
	return nil
}

// measureRoundTrips sends probes open loop. It returns their sorted round-trip times in ms, with +Inf for the lost ones.
func measureRoundTrips(ctx context.Context, guest *testbed.Namespace, ip string, duration time.Duration) (times []float64, lostCount int, err error) {
	connection, err := guest.Dial(ctx, "udp4", fmt.Sprintf("%s:%d", ip, echoPort))
	if err != nil {
		return nil, 0, err
	}
	defer connection.Close()
	probeCount, start := int(duration/probeInterval), time.Now()
	var sender errgroup.Group
	sender.Go(func() (err error) {
		for index := 0; index < probeCount && err == nil; index++ {
			time.Sleep(time.Duration(index)*probeInterval - time.Since(start))
			err = binary.Write(connection, binary.BigEndian, time.Since(start))
		}
		return errors.Join(err, connection.SetReadDeadline(time.Now().Add(probeTimeout)))
	})
	var sendTime time.Duration
	for len(times) < probeCount && binary.Read(connection, binary.BigEndian, &sendTime) == nil {
		times = append(times, getMilliseconds(time.Since(start)-sendTime))
	}
	slices.Sort(times)
	lostCount = probeCount - len(times)
	return append(times, slices.Repeat([]float64{math.Inf(1)}, lostCount)...), lostCount, sender.Wait()
}

// measureRevocation returns the median time in ms from a rule's deletion until both switches enforce it.
func (v *victim) measureRevocation(ctx context.Context) (float64, error) {
	return measureMedian(ctx, revocationTrialCount, func(ctx context.Context) (float64, error) {
		time.Sleep(10 * time.Millisecond)
		start := time.Now()
		err := v.fabric.Enforce(ctx, client.Operation{Type: client.OperationRuleDelete, Tenant: changingTenant, Name: "echo"})
		elapsed := time.Since(start)
		return getMilliseconds(elapsed), errors.Join(err, v.putEchoRule(ctx))
	})
}

// sendOnAllConnections sends one frame on each of the victim's connections, and returns how many did not arrive.
func sendOnAllConnections(g *generator) (lostCount int, err error) {
	initialCount, err := g.countReceived()
	for flow := 0; flow < victimConnectionCount && err == nil; flow++ {
		if flow%(2*maxBurstSize) == 0 {
			time.Sleep(time.Millisecond)
		}
		err = g.sendFrame(flow)
	}
	_, _, drainErr := g.waitUntilIdle(idleTime)
	finalCount, finalErr := g.countReceived()
	return victimConnectionCount - (finalCount - initialCount), errors.Join(err, drainErr, finalErr)
}

// countUnusableConnections repeats a pass that lost frames. A missing entry denies its reply in every pass, and a stall does not.
func countUnusableConnections(g *generator) (count int, err error) {
	for range 3 {
		count, err = sendOnAllConnections(g)
		if count <= 0 || err != nil {
			return 0, err
		}
		fmt.Fprintf(os.Stderr, "  without a flood, %d of %d frames were lost\n", count, victimConnectionCount)
	}
	return count, nil
}

func (v *victim) establishConnections() error {
	_, requestErr := countUnusableConnections(v.requests)
	_, replyErr := countUnusableConnections(v.replies)
	return errors.Join(requestErr, replyErr)
}

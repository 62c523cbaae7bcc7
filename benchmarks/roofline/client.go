package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/run/plan"
)

const pingCount = 100

// A reply is a voter's message with its time of arrival.
type reply struct {
	kind   byte
	change int
	at     time.Duration
}

func (r replay) runClient(p *plan.Plan) error {
	timer, err := clock.NewPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	replies := make(chan reply, (1+voterCount)*len(p.Steps))
	var voters [voterCount]net.Conn
	for index := range voters {
		voters[index], err = dialUntilListening(r.getVoterAddress(index, clientPort))
		if err != nil {
			return err
		}
		defer voters[index].Close()
		if err := printRoundTrip(voters[index]); err != nil {
			return err
		}
		go func() {
			// After an error, printLatencies times out.
			_ = receiveMessages(voters[index], func(kind byte, change int) { replies <- reply{kind, change, clock.Now()} })
		}()
	}
	origin := clock.Now()
	for change, step := range p.Steps {
		if err := timer.SleepUntil(context.Background(), origin+step.At); err != nil {
			return err
		}
		sendMessage(kindAppend, change, voters[0])
	}
	return printLatencies(p, origin, replies)
}

func printRoundTrip(connection net.Conn) error {
	latencies := make([]time.Duration, pingCount)
	for index := range latencies {
		start := clock.Now()
		sendMessage(kindPing, 0, connection)
		if _, err := io.ReadFull(connection, make([]byte, messageSize)); err != nil {
			return err
		}
		latencies[index] = clock.Now() - start
	}
	fmt.Printf("idle round trip to %s: %s\n", connection.RemoteAddr(), formatPercentiles(latencies))
	return nil
}

// printLatencies takes all times on the client's clock. So "acknowledged" includes two one-way hops after the enforcement.
func printLatencies(p *plan.Plan, origin time.Duration, replies chan reply) error {
	latencies, acknowledgmentCounts := map[string][]time.Duration{}, make([]int, len(p.Steps))
	timeout := time.After(startTimeout)
	for count := range cap(replies) {
		select {
		case r := <-replies:
			step := &p.Steps[r.change]
			names := []string{"committed"}
			if r.kind == kindAcknowledged {
				acknowledgmentCounts[r.change]++
				if acknowledgmentCounts[r.change] < voterCount {
					continue
				}
				names = []string{"acknowledged", "acknowledged, label " + p.Workload.Events[step.EventIndex].Label}
			}
			for _, name := range names {
				latencies[name] = append(latencies[name], r.at-origin-step.At)
			}
		case <-timeout:
			return fmt.Errorf("received %d of %d replies within %s after the last change", count, cap(replies), startTimeout)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(latencies)) {
		fmt.Printf("%s: count=%d %s\n", name, len(latencies[name]), formatPercentiles(latencies[name]))
	}
	return nil
}

package main

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/check/machineusage"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

const (
	pingCount = 100
	// saturationLoad is the load of an event loop or a machine above which its queue, not the hardware's speed, sets the latency.
	saturationLoad = fullLoad * 8 / 10
	// saturationLatency shows a queue that no load does, such as that of the network.
	saturationLatency = 2 * time.Second
)

// A reply is a member's message with its time of arrival.
type reply struct {
	message
	at time.Duration
}

func (r replay) runClient() error {
	timer, err := clock.NewPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	replies := make(chan reply, (1+r.getMemberCount())*len(r.Changes))
	members := make([]net.Conn, r.getMemberCount())
	for index := range members {
		members[index], err = dialUntilListening(r.getMemberAddress(index, clientPort))
		if err != nil {
			return err
		}
		defer members[index].Close()
		if err := printRoundTrip(members[index]); err != nil {
			return err
		}
		go func() {
			// After an error, collectLatencies times out.
			_ = receiveMessages(members[index], func(m message) { replies <- reply{m, clock.Now()} })
		}()
	}
	initialSample, err := machineusage.TakeSample()
	if err != nil {
		return err
	}
	origin := clock.Now()
	for index, change := range r.Changes {
		if err := timer.SleepUntil(context.Background(), origin+change.At); err != nil {
			return err
		}
		sendMessage(message{kind: kindAppend, index: index}, members[0])
	}
	machineLoad, err := printCPUUse(initialSample)
	if err != nil {
		return err
	}
	latencies, err := r.collectLatencies(origin, replies)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(latencies)) {
		fmt.Printf("%s: count=%d %s\n", name, len(latencies[name]), formatPercentiles(latencies[name]))
	}
	sendMessage(message{kind: kindLoad}, members...)
	return r.printLoad(replies, machineLoad > saturationLoad || slices.Max(latencies["acknowledged"]) > saturationLatency)
}

func printRoundTrip(connection net.Conn) error {
	latencies := make([]time.Duration, pingCount)
	for index := range latencies {
		start := clock.Now()
		sendMessage(message{kind: kindPing}, connection)
		if _, err := readMessage(connection); err != nil {
			return err
		}
		latencies[index] = clock.Now() - start
	}
	fmt.Printf("idle round trip to %s: %s\n", connection.RemoteAddr(), formatPercentiles(latencies))
	return nil
}

// printCPUUse returns the share of the time since initial for which this machine's CPUs were not idle, as a load.
func printCPUUse(initial machineusage.Sample) (load int, err error) {
	final, err := machineusage.TakeSample()
	u := final.Subtract(initial)
	fmt.Printf("cores of the client's machine: user=%.1f kernel=%.1f steal=%.2f idle=%.1f\n", u.UserCores, u.KernelCores, u.StolenCores, u.IdleCores)
	return int(fullLoad * u.GetBusyShare()), err
}

func receiveReply(replies chan reply) (reply, error) {
	select {
	case r := <-replies:
		return r, nil
	case <-time.After(startTimeout):
		return reply{}, fmt.Errorf("a reply of a member is missing after %s", startTimeout)
	}
}

// collectLatencies takes all times on the client's clock. So "acknowledged" includes two one-way hops after the enforcement.
func (r replay) collectLatencies(origin time.Duration, replies chan reply) (map[string][]time.Duration, error) {
	latencies, acknowledgmentCounts := map[string][]time.Duration{}, make([]int, len(r.Changes))
	addLatency := func(name string, index int, at time.Duration) {
		latencies[name] = append(latencies[name], at-origin-r.Changes[index].At)
	}
	for len(latencies["committed"]) < len(r.Changes) || len(latencies["acknowledged"]) < len(r.Changes) {
		m, err := receiveReply(replies)
		if err != nil {
			return nil, err
		}
		if m.kind == kindCommitted {
			for index := len(latencies["committed"]); index <= m.index; index++ {
				addLatency("committed", index, m.at)
			}
		} else if acknowledgmentCounts[m.index]++; acknowledgmentCounts[m.index] == r.getMemberCount() {
			change := &r.Changes[m.index]
			for _, suffix := range []string{"", ", label " + change.Label, ", span " + report.GetSpanClass(len(change.Hosts))} {
				addLatency("acknowledged"+suffix, m.index, m.at)
			}
		}
	}
	return latencies, nil
}

func (r replay) printLoad(replies chan reply, isSaturated bool) error {
	var deliveryCount, deltaCount, load int
	for _, change := range r.Changes {
		deliveryCount += len(change.Hosts)
	}
	for range r.getMemberCount() {
		m, err := receiveReply(replies)
		if err != nil {
			return err
		}
		deltaCount, load = deltaCount+m.index, max(load, m.value)
	}
	seconds := r.Changes[len(r.Changes)-1].At.Seconds()
	fmt.Printf("hosts=%d emulated=%d deliveries_per_second=%.0f deltas_per_second=%.0f busiest_loop=%d%% saturated=%t\n",
		r.HostCount, max(r.HostCount-r.realHostCount, 0), float64(deliveryCount)/seconds, float64(deltaCount)/seconds,
		100*load/fullLoad, isSaturated || load > saturationLoad)
	return nil
}

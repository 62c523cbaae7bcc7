package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/cluster/testbed"
)

const (
	trialCount          = 5
	changeTrialCount    = 15
	packetRateFlowCount = 10_000
	cachedFlowCount     = 100_000
	// revocationRate revisits each flow within Open vSwitch's idle timeout of 10 s.
	revocationRate = 20_000
	// A packet that arrives later than maxQueueDelay after a trial is lost, so that deep queues do not raise a rate.
	maxQueueDelay = 20 * time.Millisecond
	warmUpTime    = 500 * time.Millisecond
	idleTime      = 100 * time.Millisecond
	maxLossShare  = 0.001
	unlimitedRate = 1e12
)

// A result maps the metrics that apply to a system to their values.
type result map[metric]float64

type measurement func(context.Context) (float64, error)

// groupNames lists the groups of rows, in the order of measurement.
var groupNames = []string{"throughput", "changes", "flows", "limits", "floods"}

// measureGroup measures the rows of a group that apply to subject, which is nil for a system without policy.
func (e *environment) measureGroup(ctx context.Context, group string, subject policySystem, measured result) error {
	fabric, isFabric := subject.(*fabricSystem)
	switch {
	case group == "throughput":
		return e.measureThroughput(ctx, subject, measured)
	case group == "flows" && subject != nil:
		return e.measureFlows(ctx, subject, measured)
	case group == "changes" && isFabric:
		return e.measureChanges(ctx, fabric, measured)
	case group == "limits" && isFabric:
		return e.measureLimits(ctx, fabric, measured)
	case group == "floods" && isFabric:
		return e.measureFloods(ctx, fabric, os.Stdout)
	default:
		return nil
	}
}

func (e *environment) measureThroughput(ctx context.Context, subject policySystem, measured result) error {
	measureRow := func(row metric, measure measurement) (err error) {
		measured[row], err = measureMedian(ctx, trialCount, measure)
		return err
	}
	if err := measureRow(packetRate, e.measurePacketRate); err != nil {
		return err
	}
	if _, isOVS := subject.(*ovsSystem); isOVS {
		return measureRow(tcpWithoutOffloads, e.measureTCP)
	}
	setOffloads := e.setGuestOffloads
	if fabric, isFabric := subject.(*fabricSystem); isFabric {
		setOffloads = func(state string) error { return fabric.setTAPOffloads(ctx, state) }
	}
	return errors.Join(measureRow(tcpThroughput, e.measureTCP),
		setOffloads("off"), measureRow(tcpWithoutOffloads, e.measureTCP), setOffloads("on"))
}

// setGuestOffloads turns checksum offload "on" or "off", and with it TCP segmentation offload.
func (e *environment) setGuestOffloads(state string) (err error) {
	for _, guest := range e.guests {
		err = errors.Join(err, guest.RunScript("ethtool --offload %s tx %s", testbed.GuestDevice, state))
	}
	return err
}

func (e *environment) measureFlows(ctx context.Context, subject policySystem, measured result) (err error) {
	if err := subject.prepareTrial(); err != nil {
		return err
	}
	if err := e.measureRevocation(ctx, subject, measured); err != nil {
		return err
	}
	measured[newFlowRate], err = e.measureNewFlowRate(ctx, subject)
	return err
}

func measureMedian(ctx context.Context, count int, measure measurement) (_ float64, err error) {
	values := make([]float64, count)
	for index := range values {
		if values[index], err = measure(ctx); err != nil {
			return 0, err
		}
	}
	fmt.Fprintf(os.Stderr, "  trials: %.2f\n", values)
	slices.Sort(values)
	return values[count/2], nil
}

// measureTCP returns the goodput of one stream in Gbit/s.
func (e *environment) measureTCP(ctx context.Context) (float64, error) {
	return runTCPClient(ctx, e.guests[0], e.cpus.guests[0], e.duration, guestPorts[1].IP)
}

// runTCPClient takes the server's address, and then any further arguments of iperf3.
func runTCPClient(ctx context.Context, guest *testbed.Namespace, cpus cpuSet, duration time.Duration, arguments ...string) (float64, error) {
	time.Sleep(idleTime) // The server reopens its listener between tests.
	output, err := guest.Run(append(cpus.wrapCommand("iperf3", "--json", "--time", fmt.Sprint(duration.Seconds()), "--client"), arguments...)...)
	if err != nil {
		return 0, err
	}
	var report struct {
		Error string
		End   struct {
			Received struct {
				BitsPerSecond float64 `json:"bits_per_second"`
			} `json:"sum_received"`
		}
	}
	if err = json.Unmarshal([]byte(output), &report); report.Error != "" {
		err = fmt.Errorf("iperf3: %s", report.Error)
	}
	return report.End.Received.BitsPerSecond / 1e9, errors.Join(err, ctx.Err())
}

// measurePacketRate overloads the system, and counts arrivals while the generator runs and the queues are already full.
func (e *environment) measurePacketRate(ctx context.Context) (float64, error) {
	stop := e.generator.start(ctx, load{rate: unlimitedRate, flowCount: packetRateFlowCount})
	time.Sleep(warmUpTime)
	initialCount, initialErr := e.generator.countReceived()
	start := time.Now()
	time.Sleep(e.duration)
	finalCount, finalErr := e.generator.countReceived()
	elapsed := time.Since(start)
	_, sendErr := stop()
	_, _, drainErr := e.generator.waitUntilIdle(idleTime)
	return float64(finalCount-initialCount) / elapsed.Seconds(), errors.Join(initialErr, finalErr, sendErr, drainErr)
}

func (e *environment) runNewFlowTrial(ctx context.Context, rate float64) (sentRate, receivedRate float64, err error) {
	initialCount, initialErr := e.generator.countReceived()
	start := time.Now()
	stop := e.generator.start(ctx, load{rate: rate})
	time.Sleep(e.duration)
	sentCount, sendErr := stop()
	elapsed := time.Since(start).Seconds()
	time.Sleep(maxQueueDelay)
	finalCount, finalErr := e.generator.countReceived()
	_, _, drainErr := e.generator.waitUntilIdle(idleTime)
	return float64(sentCount) / elapsed, float64(finalCount-initialCount) / elapsed, errors.Join(initialErr, sendErr, finalErr, drainErr)
}

// measureNewFlowRate bisects, to within 6%, for the highest rate of new flows with at most maxLossShare lost.
func (e *environment) measureNewFlowRate(ctx context.Context, subject policySystem) (bestRate float64, err error) {
	for low, high := 2e3, 2.5e6; high > 1.06*low; {
		rate, isSustained := math.Sqrt(low*high), false
		// A second attempt keeps one scheduling stall from deciding the search.
		for attempt := 0; attempt < 2 && !isSustained; attempt++ {
			if err := subject.prepareTrial(); err != nil {
				return 0, err
			}
			sentRate, receivedRate, err := e.runNewFlowTrial(ctx, rate)
			if err != nil {
				return 0, err
			}
			fmt.Fprintf(os.Stderr, "  new flows/s: sent %.0f, received %.0f\n", sentRate, receivedRate)
			if isSustained = receivedRate >= (1-maxLossShare)*sentRate; isSustained {
				bestRate = max(bestRate, sentRate)
			}
		}
		if isSustained {
			low = rate
		} else {
			high = rate
		}
	}
	return bestRate, nil
}

// measureRevocation fills the flow caches, records memory use, and deletes the flows' rule while they keep sending.
func (e *environment) measureRevocation(ctx context.Context, subject policySystem, measured result) error {
	stop := e.generator.start(ctx, load{rate: revocationRate, flowCount: cachedFlowCount})
	time.Sleep(2 * cachedFlowCount / revocationRate * time.Second)
	flowCount, err := subject.countCachedFlows(ctx)
	measured[cachedFlows] = float64(flowCount)
	for _, pid := range subject.getPIDs() {
		size, readErr := readResidentMiB(pid)
		measured[residentSize], err = max(measured[residentSize], size), errors.Join(err, readErr)
	}
	start := time.Now()
	revocationErr := subject.setSinkRule(ctx, false)
	measured[revocationTime] = getMilliseconds(time.Since(start))
	leakedCount, _, countErr := e.generator.waitUntilIdle(2 * time.Second)
	measured[leakedPackets] = float64(leakedCount)
	_, sendErr := stop()
	return errors.Join(err, revocationErr, countErr, sendErr, subject.setSinkRule(ctx, true))
}

func readResidentMiB(pid int) (float64, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	if err != nil {
		return 0, err
	}
	var virtualPageCount, residentPageCount int
	_, err = fmt.Sscan(string(content), &virtualPageCount, &residentPageCount)
	return float64(residentPageCount*os.Getpagesize()) / (1 << 20), err
}

func getMilliseconds(duration time.Duration) float64 { return 1000 * duration.Seconds() }

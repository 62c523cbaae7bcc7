package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"
)

type metric struct {
	label        string
	decimalCount int
}

var (
	tcpThroughput          = metric{"One TCP stream, Gbit/s", 2}
	packetRate             = metric{"64-byte packets/s, 10,000 flows", 0}
	newFlowRate            = metric{"New flows/s, each a cache miss, loss <= 0.1%", 0}
	wildcardConnectionRate = metric{"The same if one wildcard cache entry covers them", 0}
	cachedFlows            = metric{"Cached flows before the revocation", 0}
	residentSize           = metric{"RSS with these flows, MiB", 1}
	leakedPackets          = metric{"Packets delivered after the revocation is applied", 0}
	leakDuration           = metric{"Time until the last of them, ms", 0}
	tcpUnderChanges        = metric{"TCP during another tenant's changes, % of idle", 1}
	packetRateUnderChanges = metric{"Packet rate during these changes, % of idle", 1}
	achievedChangeRate     = metric{"Lowest achieved changes/s", 0}
	floodPingLoss          = metric{"Another port's pings during a flood of new flows, % lost", 1}
	floodPingTime          = metric{"Their mean round-trip time, ms", 1}
)

func printReport(output io.Writer, o *options, results map[string]result) error {
	fmt.Fprintf(output, "CPUs: switches %v, guests %v, controller %v\n\n", o.cpus.switches, o.cpus.guests, o.cpus.controller)
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "Measure\t%s\n", strings.Join(o.systemNames, "\t"))
	for _, row := range []metric{
		tcpThroughput, packetRate, newFlowRate, wildcardConnectionRate, cachedFlows, residentSize,
		leakedPackets, leakDuration, tcpUnderChanges, packetRateUnderChanges, achievedChangeRate, floodPingLoss, floodPingTime,
	} {
		fmt.Fprint(table, row.label)
		for _, name := range o.systemNames {
			if value, found := results[name][row]; found {
				fmt.Fprintf(table, "\t%.*f", row.decimalCount, value)
			} else {
				fmt.Fprint(table, "\t-")
			}
		}
		fmt.Fprintln(table)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintln(output, "\novs is the userspace (netdev) data path of Open vSwitch. Its kernel and DPDK data paths are not measured.")
	fmt.Fprintln(output, "kernel is a Linux bridge with VXLAN and no policy. It forwards on the guests' CPUs.")
	ratios := make(map[string]float64)
	for key, compared := range map[string]metric{"tcp_throughput_ratio": tcpThroughput, "packet_rate_ratio": packetRate, "new_flow_rate_ratio": newFlowRate} {
		if fabricResult, found := results[fabricName][compared]; found && results[ovsName][compared] > 0 {
			ratios[key] = math.Round(100*fabricResult/results[ovsName][compared]) / 100
		}
	}
	return json.NewEncoder(output).Encode(ratios)
}

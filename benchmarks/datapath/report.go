package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

type metric struct {
	label        string
	decimalCount int
}

var (
	tcpThroughput          = metric{"One TCP stream with guest offloads, Gbit/s", 2}
	tcpWithoutOffloads     = metric{"One TCP stream without guest offloads, Gbit/s", 2}
	packetRate             = metric{"64-byte packets/s, 10,000 flows", 0}
	newFlowRate            = metric{"New connections/s, loss <= 0.1%", 0}
	cachedFlows            = metric{"Cache entries with 100,000 connections", 0}
	residentSize           = metric{"RSS with these connections, MiB", 1}
	revocationTime         = metric{"Time until their revocation is confirmed, ms", 1}
	leakedPackets          = metric{"Packets delivered after that", 0}
	tcpUnderChanges        = metric{"TCP during another tenant's changes, % of idle", 1}
	packetRateUnderChanges = metric{"Packet rate during these changes, % of idle", 1}
	achievedChangeRate     = metric{"Lowest achieved changes/s", 0}
	cpuSteal               = metric{"CPU steal, % of the demand", 1}
)

func printReport(output io.Writer, o *options, results map[string]result) error {
	fmt.Fprintf(output, "CPUs: switches %v, guests %v, controller %v\n\n", o.cpus.switches, o.cpus.guests, o.cpus.controller)
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "Measure\t%s\n", strings.Join(o.systemNames, "\t"))
	rows := []metric{
		tcpThroughput, tcpWithoutOffloads, packetRate, newFlowRate, cachedFlows, residentSize, revocationTime, leakedPackets,
		tcpUnderChanges, packetRateUnderChanges, achievedChangeRate,
	}
	for _, trial := range listLimitTrials() {
		rows = append(rows, trial.getMetric())
	}
	for _, row := range append(rows, cpuSteal) {
		if !slices.ContainsFunc(o.systemNames, func(name string) bool { _, found := results[name][row]; return found }) {
			continue
		}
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
	for key, compared := range map[string][2]metric{
		"tcp_throughput_ratio":       {tcpThroughput, tcpWithoutOffloads}, // Open vSwitch cannot tunnel offloaded frames.
		"tcp_without_offloads_ratio": {tcpWithoutOffloads, tcpWithoutOffloads},
		"packet_rate_ratio":          {packetRate, packetRate},
		"new_flow_rate_ratio":        {newFlowRate, newFlowRate},
	} {
		if fabricResult, found := results[fabricName][compared[0]]; found && results[ovsName][compared[1]] > 0 {
			ratios[key] = math.Round(100*fabricResult/results[ovsName][compared[1]]) / 100
		}
	}
	return json.NewEncoder(output).Encode(ratios)
}

package quarantine

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
)

var (
	poolMetric = prometheus.NewDesc("fabric_pool_addresses",
		"Addresses of a pool that are allocated, quarantined or free.", []string{"pool", "state"}, nil)
	disabledMetric = prometheus.NewDesc("fabric_disabled_public_ips",
		"Public IPs that no gateway confirmed after a restore, and that await an administrator.", nil, nil)
	gatewayMetric = prometheus.NewDesc("fabric_gateways",
		"Gateways that are connected to a replica, disconnected, or fenced.", []string{"state"}, nil)
)

// A collector implements prometheus.Collector.
type collector struct{ replica *replica.Replica }

func (collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{poolMetric, disabledMetric, gatewayMetric} {
		descriptions <- description
	}
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value int, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	var pools []client.AddressPool
	var gateways []*intent.Host
	var disabledCount int
	c.replica.ReadLocal(func(state *intent.State) {
		pools, _, _ = state.ListAddressPools(intent.SystemActor, intent.Page{}) // That actor may read them.
		gateways, disabledCount = slices.Collect(state.Gateways), state.CountDisabledPublicIPs()
	})
	for _, pool := range pools {
		sendGauge(poolMetric, pool.Usage.AllocatedCount, pool.Name, "allocated")
		sendGauge(poolMetric, pool.Usage.QuarantinedCount, pool.Name, "quarantined")
		sendGauge(poolMetric, pool.Usage.FreeCount, pool.Name, "free")
	}
	sendGauge(disabledMetric, disabledCount)
	counts := map[string]int{"connected": 0, "disconnected": 0, "fenced": 0}
	for _, host := range gateways {
		switch {
		case host.Fenced:
			counts["fenced"]++
		case c.replica.Tracker().IsHostConnected(host.ID):
			counts["connected"]++
		default:
			counts["disconnected"]++
		}
	}
	for state, count := range counts {
		sendGauge(gatewayMetric, count, state)
	}
}

package vswitch

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"norvale.example/fabric/internal/platform/monitoring"
	"norvale.example/fabric/internal/vswitch/agent"
)

const (
	metricPrefix        = "fabric_switch_"
	listenRetryInterval = time.Second
)

// A collector builds the metrics on each scrape, so an unmonitored switch holds none.
type collector struct {
	agent      *agent.Agent
	forwarder  *forwarder
	enrollment *enrollmentMonitor
}

func newMonitoringHandler(source *collector) http.Handler {
	registry := monitoring.NewRegistry()
	registry.MustRegister(source)
	checks := []monitoring.Check{
		{Name: "controller", Run: func(context.Context) error {
			if !source.agent.GetStatus().IsSynchronized {
				return errors.New("not synchronized with a current replica")
			}
			return nil
		}},
		{Name: "store", Run: func(context.Context) error { return source.agent.GetStatus().StoreErr }},
		{Name: "credentials", Run: source.enrollment.checkFiles},
	}
	return monitoring.NewHandler(registry, append(checks, source.forwarder.listReadinessChecks()...)...)
}

// isAddressUnavailable reports whether any local user, or a link without carrier, can cause err. Neither may stop forwarding.
func isAddressUnavailable(err error) bool {
	return errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.EADDRNOTAVAIL)
}

// serveMonitoring serves handler until ctx ends. If listener is nil, it first waits until it can listen on address.
func serveMonitoring(ctx context.Context, address string, listener net.Listener, handler http.Handler) error {
	for listener == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(listenRetryInterval):
		}
		listener, _ = net.Listen("tcp", address) // The first error was logged.
	}
	return monitoring.Serve(ctx, listener, handler)
}

// Describe sends nothing, which registers an unchecked collector.
func (c *collector) Describe(chan<- *prometheus.Desc) {}

func (c *collector) Collect(metrics chan<- prometheus.Metric) {
	addGauge := func(name, help string, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	status, statistics := c.agent.GetStatus(), c.forwarder.GetCounters()
	addGauge("synchronized", "1 while a current replica sends the deltas.", convertBool(status.IsSynchronized))
	addGauge("store_failed", "1 while the table in force is not durable.", convertBool(status.StoreErr != nil))
	addGauge("services_available", "1 unless guests lack the metadata service.", convertBool(c.forwarder.datapath.CheckServices() == nil))
	addGauge("cached_flows", "Entries in the flow cache.", float64(statistics.CachedFlowCount))
	addGauge("connections", "Tracked connections.", float64(statistics.ConnectionCount))
	if isGateway, err := c.forwarder.datapath.CheckGateway(); isGateway {
		addGauge("gateway_forwarding", "1 while this gateway routes its pools and has an uplink.", convertBool(err == nil))
	}
	if gatewayCount, failedCount := c.forwarder.datapath.CountGateways(); gatewayCount > 0 {
		addGauge("gateways", "Gateways in the table in force.", float64(gatewayCount))
		addGauge("failed_gateways", "Gateways that did not forward at this host's last check.", float64(failedCount))
	}
	addGauge("unreachable_peers", "Switches that get traffic from this one, and answer no probe.", float64(len(c.forwarder.datapath.ListUnreachablePeers())))
	addGauge("owned_virtual_ips", "Virtual IPs whose owner is a port of this host.", float64(c.forwarder.datapath.CountOwnedVirtualIPs()))
	if credentials, err := c.enrollment.getCredentials(); err == nil {
		expiry := credentials.GetStoredCertificate().NotAfter
		addGauge("certificate_expiry_timestamp_seconds", "When the host certificate expires.", float64(expiry.Unix()))
	}
	if status.Table != nil {
		addGauge("applied_version", "Version of the table in force.", float64(status.Table.Version()))
		addGauge("table_entries", "Entries in the table in force.", float64(status.Table.Len()))
	}
	for _, counters := range []map[string]uint64{c.agent.GetCounters(), statistics.Counters} {
		for name, count := range counters {
			description := prometheus.NewDesc(metricPrefix+name+"_total", "Number of "+strings.ReplaceAll(name, "_", " ")+".", nil, nil)
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(count))
		}
	}
	drops := prometheus.NewDesc(metricPrefix+"dropped_packets_total", "Number of dropped packets.", []string{"reason"}, nil)
	for reason, count := range statistics.Drops {
		metrics <- prometheus.MustNewConstMetric(drops, prometheus.CounterValue, float64(count), reason)
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

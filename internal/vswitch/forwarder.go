package vswitch

import (
	"context"
	"fmt"
	"net"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/platform/linux"
	"norvale.example/fabric/internal/platform/monitoring"
	"norvale.example/fabric/internal/vswitch/datapath"
	"norvale.example/fabric/internal/wire/appliedreport"
	"norvale.example/fabric/internal/wire/flowtable"
)

// maxListedConnectionCount bounds the size of a diagnostic response.
const maxListedConnectionCount = 10_000

// storedTablePublicationTimeout is the time that a booting host may need to publish its table after Config.StoredTableTimeout.
const storedTablePublicationTimeout = 10 * time.Second

// firstSynchronizationTimeout is the time that a host without a stored table waits for a replica, which may be booting too.
const firstSynchronizationTimeout = 30 * time.Second

// A forwarder adapts the data path to agent.Forwarder.
type forwarder struct {
	datapath *datapath.Datapath
	reports  net.Conn // nil without Config.AppliedReportAddress.
	// firstTableTimeout bounds the wait for the first Publish.
	firstTableTimeout time.Duration
}

func newForwarder(config Config) (*forwarder, error) {
	packetPath, err := datapath.New(config.Datapath)
	if err != nil {
		return nil, err
	}
	created := &forwarder{datapath: packetPath, firstTableTimeout: config.StoredTableTimeout}
	if config.Datapath.HasStoredTable {
		created.firstTableTimeout += storedTablePublicationTimeout
	} else {
		created.firstTableTimeout += firstSynchronizationTimeout
	}
	if config.AppliedReportAddress.IsValid() {
		source := &net.UDPAddr{IP: config.Datapath.TunnelAddress.Addr().AsSlice()}
		connection, err := net.DialUDP("udp", source, net.UDPAddrFromAddrPort(config.AppliedReportAddress))
		if err == nil {
			created.reports, err = linux.WrapSocket(connection)
		}
		if err != nil {
			packetPath.Close()
			return nil, fmt.Errorf("--applied-report-address: %w", err)
		}
	}
	return created, nil
}

func (f *forwarder) run(ctx context.Context) error {
	if f.reports != nil {
		defer f.reports.Close()
	}
	return f.datapath.Run(ctx)
}

// waitForDevices returns once the ports of the first table have their devices, so that guests can start.
// It also returns if no table is put in force in time, as on a new host that reaches no replica.
func (f *forwarder) waitForDevices(ctx context.Context) {
	daemon.ExtendStartTimeout(f.firstTableTimeout)
	f.datapath.WaitForDevices(ctx, f.firstTableTimeout)
}

// listReadinessChecks returns the checks of the host's settings and devices.
func (f *forwarder) listReadinessChecks() []monitoring.Check {
	return []monitoring.Check{
		{Name: "tunnel", Run: func(context.Context) error { return f.datapath.CheckTunnel() }},
		{Name: "connection_file", Run: func(context.Context) error { return f.datapath.CheckConnectionFile() }},
		{Name: "devices", Run: func(context.Context) error { return f.datapath.CheckDevices() }},
		{Name: "services", Run: func(context.Context) error { return f.datapath.CheckServices() }},
		{Name: "gateway", Run: func(context.Context) error {
			_, err := f.datapath.CheckGateway()
			return err
		}},
	}
}

func (f *forwarder) Publish(table *flowtable.Table, report appliedreport.Report) {
	f.datapath.Publish(table)
	if f.reports != nil {
		// An absent observer must not affect the switch.
		_, _ = f.reports.Write(report.Append(make([]byte, 0, appliedreport.Size)))
	}
}

func (f *forwarder) GetCounters() client.HostCounters {
	return client.HostCounters(f.datapath.GetStatistics())
}

func (f *forwarder) ListConnections() client.HostConnections {
	listed := client.HostConnections{ConnectionCount: f.datapath.GetStatistics().ConnectionCount, Connections: []client.Connection{}}
	for _, connection := range f.datapath.ListConnections(0, maxListedConnectionCount) {
		listed.Connections = append(listed.Connections, client.Connection{
			InitiatorPortID:       connection.InitiatorPortID,
			ResponderPortID:       connection.ResponderPortID,
			Protocol:              connection.Protocol,
			Initiator:             connection.Initiator.String(),
			Responder:             connection.Responder.String(),
			PublicPort:            connection.PublicPort,
			State:                 connection.State,
			TCPState:              connection.TCPState,
			ExpiresInMilliseconds: connection.ExpiresIn.Milliseconds(),
		})
	}
	return listed
}

package runner

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"norvale.example/fabric/internal/lab/cluster/emulator"
	"norvale.example/fabric/internal/lab/run/udpbatch"
	"norvale.example/fabric/internal/wire/appliedreport"
)

// recordReports records the applied reports of this shard's switches with their time of arrival.
func (r *run) recordReports(ctx context.Context) error {
	socket, err := udpbatch.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		return err
	}
	r.receiveReports(ctx, socket)
	for _, s := range r.cluster.Switches {
		s.Arguments = append(s.Arguments, "--applied-report-address", socket.Address.String())
	}
	return nil
}

func (r *run) receiveReports(ctx context.Context, socket *udpbatch.Socket) {
	r.addCleanup(func() (err error) {
		r.manifest.LostReportCount, err = socket.GetDropCount()
		return errors.Join(err, socket.Close())
	})
	hostIndexes := map[uint64]int{}
	for _, s := range r.cluster.Switches {
		hostIndexes[s.HostID] = s.Index
	}
	recordReport := func(data []byte, _ netip.AddrPort, arrival time.Duration) {
		report, err := appliedreport.Parse(data)
		if host, exists := hostIndexes[report.HostID]; exists && err == nil {
			if !report.Durable && !r.hasStarted.Load() {
				r.abort(fmt.Errorf("%s cannot store its table", r.cluster.Switches[host].Name))
			}
			r.writer.AddApplied(emulator.ConvertReport(report, host, arrival))
		}
	}
	r.startPeriodicTask(ctx, drainInterval, func() error { return socket.Drain(recordReport) })
}

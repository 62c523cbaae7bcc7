package datapath

import (
	"context"
	"os"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/underlay"
	"norvale.example/fabric/internal/vswitch/tap"
)

func (d *Datapath) createTAPManager() (err error) {
	if !d.config.EnableTAP {
		return nil
	}
	config := tap.Config{
		TunnelAddress: d.config.TunnelAddress, ClusterID: d.config.ClusterID, HasStoredTable: d.config.HasStoredTable, StoredFiles: d.storedFiles,
		GetTable: d.publisher.getTable, SetPorts: d.publisher.setTAPs, UpdateMTU: d.updateGuestMTU, Logger: d.config.Logger,
		HandoverCommand: d.config.HandoverCommand,
	}
	if d.config.HasPrivilegedTunnelPort() {
		reservation := underlay.NewSourcePortReservation(d.config.TunnelAddress, os.Geteuid())
		config.Reservation = &reservation
	}
	for _, current := range d.workers {
		config.Pollers = append(config.Pollers, current.poller)
	}
	d.storedFiles = nil
	d.taps, err = tap.NewManager(config)
	return err
}

// WaitForDevices waits at most tableTimeout for the first Publish, and then until Run has created that table's devices.
func (d *Datapath) WaitForDevices(ctx context.Context, tableTimeout time.Duration) {
	if d.taps == nil {
		return
	}
	select {
	case <-d.hasTable:
		d.taps.WaitForStart(ctx)
	case <-time.After(tableTimeout):
	case <-ctx.Done():
	}
}

// CheckDevices returns an error while a local port lacks its device.
func (d *Datapath) CheckDevices() error {
	if d.taps == nil {
		return nil
	}
	return d.taps.CheckDevices()
}

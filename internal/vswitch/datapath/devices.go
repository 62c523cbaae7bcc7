package datapath

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

// deviceState is the part of a Datapath that manages devices.
type deviceState struct {
	// taps is nil unless Config.EnableTAP is set.
	taps *tapManager
}

func (d *Datapath) createTAPManager() error {
	if !d.config.EnableTAP {
		return nil
	}
	if err := unix.Access(netio.TAPControlPath, unix.R_OK|unix.W_OK); err != nil {
		return fmt.Errorf("TAP ports need access to %s: %w", netio.TAPControlPath, err)
	}
	if err := netio.EnableReversePathFilter(); err != nil {
		return fmt.Errorf("isolate the host from TAP ports: %w", err)
	}
	d.taps = newTAPManager(d)
	return nil
}

// startDevices runs in Run, after the first Publish and before the workers start.
func (d *Datapath) startDevices(ctx context.Context, group *errgroup.Group) {
	if d.taps == nil {
		return
	}
	// Attach first, so that tunnel packets that were queued during a restart find their devices.
	d.taps.adoptDevices()
	group.Go(func() error { d.taps.run(ctx); return nil })
}

// updateDevices runs in Publish, once the table is in force.
func (d *Datapath) updateDevices(changedPortIDs []uint64) {
	if d.taps != nil && len(changedPortIDs) > 0 {
		d.taps.notify()
	}
}

func (d *Datapath) closeDevices() error {
	var errs []error
	for _, port := range d.publisher.setTAPs(nil) {
		errs = append(errs, port.device.Close())
	}
	return errors.Join(errs...)
}

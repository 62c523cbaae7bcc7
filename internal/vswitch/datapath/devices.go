package datapath

import (
	"context"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

// deviceState is the part of a Datapath that manages devices.
type deviceState struct {
	// Both are nil unless Config.EnableTAP is set.
	taps     *tapManager
	underlay *underlayFilter
}

func (d *Datapath) createTAPManager() error {
	if !d.config.EnableTAP {
		return nil
	}
	opener, err := newTAPOpener(&d.config, d.storedFiles)
	if err != nil {
		return err
	}
	d.taps, d.underlay = newTAPManager(d, opener), &underlayFilter{config: &d.config}
	return d.underlay.loadPaths()
}

// startDevices runs in Run, after the first Publish and before the workers start.
func (d *Datapath) startDevices(ctx context.Context, group *errgroup.Group) {
	if d.taps == nil {
		return
	}
	// Attach first, so that tunnel packets that were queued during a restart find their devices.
	d.taps.adoptDevices()
	group.Go(func() error { d.taps.run(ctx); return nil })
	group.Go(func() error { return netio.WatchLinks(ctx, d.taps.notifyLinkChange) })
	d.underlay.followRoutes(ctx, group)
}

// updateDevices runs in Publish, once the table is in force.
func (d *Datapath) updateDevices(changedPortIDs []uint64) {
	if d.taps != nil && len(changedPortIDs) > 0 {
		d.taps.notify()
	}
}

func (d *Datapath) closeDevices() error {
	if d.taps == nil {
		return nil
	}
	return d.taps.close()
}

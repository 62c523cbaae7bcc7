package underlay

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

// A deviceFilter rejects the tunnel packets that arrive on other devices than the underlay's. A guest behind the host's NAT
// can send with a peer's address to the host itself, and the underlay never sees that packet. It is safe for concurrent use.
type deviceFilter struct {
	config *Config
	paths  atomic.Pointer[netio.ReversePaths]
	// provenDevices has the indexes of the devices on which a peer has answered a probe. No guest sees the id of a probe.
	provenDevices sync.Map
}

func (u *Underlay) createFilter() error {
	if !u.config.HasGuests {
		return nil
	}
	u.filter = &deviceFilter{config: &u.config}
	return u.filter.loadPaths()
}

// AcceptsSource reports whether a tunnel packet from source may arrive on a device.
func (u *Underlay) AcceptsSource(source netio.Address, deviceIndex int) bool {
	if u.filter == nil || u.filter.paths.Load().IsFeasible(source.IP, deviceIndex) {
		return true
	}
	_, isProven := u.filter.provenDevices.Load(deviceIndex)
	return isProven
}

func (f *deviceFilter) loadPaths() error {
	paths, err := netio.LoadReversePaths(f.config.Address.Addr(), f.config.Devices)
	if err == nil {
		f.paths.Store(paths)
	}
	return err
}

func (f *deviceFilter) followRoutes(ctx context.Context, group *errgroup.Group) {
	changed, hasError := make(chan struct{}, 1), false
	group.Go(func() error { return netio.WatchRoutes(ctx, func() { daemon.SendSignal(changed) }) })
	group.Go(func() error {
		return daemon.RunOnSignal(ctx, changed, func() {
			err := f.loadPaths()
			if err != nil {
				daemon.SendSignal(changed)
			}
			if err != nil && !hasError {
				f.config.Logger.Warn("cannot update the underlay devices", "error", err)
			}
			hasError = err != nil
		})
	})
}

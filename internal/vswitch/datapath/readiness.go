package datapath

import (
	"context"
	"errors"
	"time"
)

// WaitForDevices waits at most tableTimeout for the first Publish, and then until Run has created that table's devices.
func (d *Datapath) WaitForDevices(ctx context.Context, tableTimeout time.Duration) {
	if d.taps == nil {
		return
	}
	select {
	case <-d.hasTable:
	case <-time.After(tableTimeout):
		return
	case <-ctx.Done():
	}
	select {
	case <-d.taps.hasAdopted:
	case <-ctx.Done():
	}
}

// CheckDevices returns an error while a local port lacks its device.
func (d *Datapath) CheckDevices() error {
	if d.taps == nil {
		return nil
	}
	select {
	case <-d.taps.hasAdopted:
		return *d.taps.lastErr.Load()
	default:
		return errors.New("the TAP devices have not been created yet")
	}
}

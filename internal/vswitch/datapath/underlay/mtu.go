package underlay

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

const (
	// MinMTU is the smallest supported MTU of a host's link.
	MinMTU     = 1280
	defaultMTU = 1500
	maxMTU     = 65535
)

// GetMTU returns the largest outer IP packet that fits the host's own link.
func (u *Underlay) GetMTU() int { return int(u.mtu.Load()) }

// UpdateMTU derives the MTU from the host's devices and routes, unless Config.MTU is set.
// After an error the previous value stays. Calls must not be concurrent.
func (u *Underlay) UpdateMTU(listPeers func() []netip.Addr) (err error) {
	mtu := u.config.MTU
	if mtu == 0 {
		mtu, err = u.mtuTracker.GetUnderlayMTU(u.config.Address.Addr(), listPeers)
	}
	if err != nil {
		return fmt.Errorf("get underlay MTU: %w", err)
	}
	if mtu < MinMTU {
		return fmt.Errorf("underlay MTU is %d, expected at least %d", mtu, MinMTU)
	}
	mtu = min(mtu, maxMTU)
	if previous := int(u.mtu.Swap(int32(mtu))); previous < mtu {
		u.Prober.ForgetMTU(previous)
	}
	return nil
}

// InitializeMTU precedes UpdateMTU. previousMTU is that of the previous process, or 0. It or
// the MTU of Ethernet applies while the underlay is down, because local ports work without it.
func (u *Underlay) InitializeMTU(previousMTU int) error {
	if previousMTU > 0 {
		u.mtuTracker.RestoreMTU(previousMTU)
	}
	err := u.UpdateMTU(func() []netip.Addr { return nil })
	if !errors.Is(err, netio.ErrUnderlayDown) {
		return err
	}
	u.config.Logger.Error("the host is not ready", "error", err)
	u.mtu.Store(int32(cmp.Or(previousMTU, defaultMTU)))
	return nil
}

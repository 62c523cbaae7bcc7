package gateway

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
)

// A hostState is what a gateway has set up on its host. It is not safe for concurrent use.
type hostState struct {
	config *Config
	// device is nil until it has been opened.
	device     *device
	attachment *Attachment
	// uplinkIndexes is the last result of findUplinks that had any, so that the underlay stays protected without a default route.
	uplinkIndexes []int
}

// update returns an error if the gateway, although healthy, cannot forward to the outside.
func (h *hostState) update(pools []netip.Prefix, isHealthy bool) error {
	routes, err := listRoutes()
	if err == nil {
		err = h.updateDevice(pools, routes, isHealthy)
	}
	if errors.Is(err, errDeviceLost) {
		h.detach()
		err = h.updateDevice(pools, routes, isHealthy)
	}
	if err != nil {
		return err
	}
	var uplinkErr error
	if isHealthy && len(pools) > 0 {
		var uplinkIndexes []int
		if uplinkIndexes, uplinkErr = findUplinks(h.device.index, pools[0]); uplinkErr == nil {
			h.uplinkIndexes = uplinkIndexes
		}
	}
	return errors.Join(uplinkErr, h.updateAttachment(routes))
}

func (h *hostState) updateDevice(pools []netip.Prefix, routes []netlink.Route, isHealthy bool) (err error) {
	if h.device == nil {
		if h.device, err = openDevice(len(h.config.Pollers)); err != nil {
			return err
		}
	}
	if isHealthy {
		return h.device.announce(pools, routes)
	}
	return h.device.withdraw()
}

func (h *hostState) updateAttachment(routes []netlink.Route) error {
	var builder netipx.IPSetBuilder
	for _, prefix := range slices.Concat(h.config.ProtectedCIDRs, listProtectedPrefixes(routes, h.config.TunnelAddress, h.uplinkIndexes)) {
		builder.AddPrefix(prefix)
	}
	protected, err := builder.IPSet()
	if err != nil || h.attachment != nil && protected.Equal(h.attachment.Protected) {
		return err
	}
	isFirst := h.attachment == nil
	h.attachment = &Attachment{Queues: h.device.queues, Protected: protected}
	h.config.SetAttachment(h.attachment)
	for index := 0; isFirst && index < len(h.device.queues); index++ {
		if err := h.config.Pollers[index].Add(h.device.queues[index].FD(), h.config.Token); err != nil {
			h.detach()
			return fmt.Errorf("watch device %q: %w", DeviceName, err)
		}
	}
	return nil
}

// detach deletes the device.
func (h *hostState) detach() {
	if h.device == nil {
		return
	}
	for index, queue := range h.device.queues {
		_ = h.config.Pollers[index].Remove(queue.FD()) // It may not have been added.
	}
	h.config.SetAttachment(nil)
	if err := h.device.close(); err != nil {
		h.config.Logger.Error("close the gateway's device", "error", err)
	}
	h.device, h.attachment = nil, nil
}

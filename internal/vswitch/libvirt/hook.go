package libvirt

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/vswitch/libvirt/domainxml"
	"norvale.example/fabric/internal/vswitch/services/guestdata"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// hookTimeout bounds every call of the hook.
	hookTimeout = 20 * time.Second
	// optionalTimeout bounds the requests that the watcher can repeat. It outlasts an election.
	optionalTimeout = 3 * time.Second
	// incomingTimeout bounds the time between the operations migrate and prepare. libvirt reports no failure between them.
	incomingTimeout = 30 * time.Second
)

// RunHook handles one call of libvirt's qemu hook. It fails only where that keeps a domain from starting.
func (h *Host) RunHook(ctx context.Context, operation string, domainXML io.Reader) error {
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	domain, err := domainxml.Parse(domainXML)
	switch operation {
	case "migrate":
		return errors.Join(err, h.lockPorts(ctx, domain, func(port domainxml.Port, _ *record) error { return h.setMarker(port.ID, incomingMarker) }))
	case "prepare":
		err = errors.Join(err, h.lockPorts(ctx, domain, func(port domainxml.Port, r *record) error { return h.preparePort(ctx, domain, port, r) }))
		if err != nil {
			return err
		}
		err = h.detachFormerPorts(ctx, domain)
	case "reconnect", "attach": // libvirt kills the domain after a failure.
		err = errors.Join(err, h.lockPorts(ctx, domain, func(port domainxml.Port, r *record) error {
			_, err := h.claimPort(domain, port, r, stateMigrating)
			return err
		}))
	case "release":
		err = h.releaseDomain(ctx, domain.UUID)
	default:
		return nil
	}
	if err != nil {
		h.Logger.Warn("the hook is incomplete", "operation", operation, "domain", domain.Name, "error", err)
	}
	return nil
}

func (h *Host) lockPorts(ctx context.Context, domain domainxml.Domain, use func(domainxml.Port, *record) error) error {
	var group errgroup.Group
	for _, port := range domain.Ports {
		group.Go(func() error {
			if err := h.lockPort(ctx, port.ID, func(r *record) error { return use(port, r) }); err != nil {
				return fmt.Errorf("port %s: %w", port, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// claimPort marks a port as used by a running domain, and stores the guest's data. A new record gets initialState.
func (h *Host) claimPort(domain domainxml.Domain, port domainxml.Port, previous *record, initialState bindingState) (*record, error) {
	claimed := record{FormatVersion: recordFormatVersion, Port: port, DomainName: domain.Name, DomainUUID: domain.UUID, State: initialState}
	if previous != nil {
		if previous.DomainUUID != domain.UUID && h.isActive(port.ID) {
			return nil, fmt.Errorf("%w: domain %q uses it", errUnavailable, previous.DomainName)
		}
		claimed.State, claimed.RetentionTime = previous.State, previous.RetentionTime
	}
	if previous == nil || *previous != claimed {
		if err := h.writeRecord(&claimed); err != nil {
			return nil, err
		}
	}
	data := guestdata.Data{InstanceID: domain.UUID, Hostname: domain.Hostname, PublicKeys: domain.PublicKeys, UserData: domain.UserData}
	return &claimed, errors.Join(h.setMarker(port.ID, activeMarker), h.GuestData.Put(port.ID, data))
}

// preparePort leaves the cleanup after an error to the operation release, which libvirt then calls.
func (h *Host) preparePort(ctx context.Context, domain domainxml.Domain, port domainxml.Port, previous *record) error {
	marker, err := os.Stat(h.getMarkerPath(port.ID, incomingMarker))
	isIncoming := err == nil && time.Since(marker.ModTime()) < incomingTimeout
	r, err := h.claimPort(domain, port, previous, stateUnconfirmed)
	if err = errors.Join(err, removeIfPresent(h.getMarkerPath(port.ID, incomingMarker))); err != nil {
		return err
	}
	// The switch has a device only for a port that its table binds to this host.
	isBoundLocally := !isIncoming && h.HasDevice(port.ID)
	if isBoundLocally && r.State == stateBound {
		return nil
	}
	requestCtx, cancel := ctx, func() {}
	if isBoundLocally {
		requestCtx, cancel = context.WithTimeout(ctx, optionalTimeout)
	}
	defer cancel()
	err = h.runSession(requestCtx, r, func(s *session, current *client.Port) error { return s.acquireBinding(requestCtx, current, isIncoming) })
	if err != nil && (!isBoundLocally || errors.Is(err, errUnavailable)) {
		return err
	}
	if err != nil {
		h.Logger.Warn("starting by the switch's table", "domain", domain.Name, "port", port.String(), "error", err)
	}
	if !waitUntil(ctx, func() bool { return h.HasDevice(port.ID) }) {
		return fmt.Errorf("the switch has not created the device %s: is it running with --tap?", flowtable.FormatDeviceName(port.ID))
	}
	return nil
}

// detachFormerPorts lets the watcher release the ports that the domain had at an earlier start, and no longer has.
func (h *Host) detachFormerPorts(ctx context.Context, domain domainxml.Domain) error {
	return h.lockRecords(ctx, domain.UUID, domain.Ports, func(r *record) error {
		r.IsDetached = true
		return errors.Join(h.GuestData.Delete(r.Port.ID), h.writeRecord(r))
	})
}

// releaseDomain goes by the records, because the domain's metadata may have changed since its start. It deletes the guest's data
// even if the port stays bound, because the next start stores it again.
func (h *Host) releaseDomain(ctx context.Context, domainUUID string) error {
	return h.lockRecords(ctx, domainUUID, nil, func(r *record) error {
		if err := removeIfPresent(h.getMarkerPath(r.Port.ID, activeMarker)); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, optionalTimeout)
		defer cancel()
		return errors.Join(h.GuestData.Delete(r.Port.ID), h.reconcileBinding(ctx, r, true))
	})
}

// lockRecords calls use with each record of a domain, except those of skippedPorts.
func (h *Host) lockRecords(ctx context.Context, domainUUID string, skippedPorts []domainxml.Port, use func(*record) error) error {
	var group errgroup.Group
	for _, portID := range h.listPortIDs() {
		isSkipped := slices.ContainsFunc(skippedPorts, func(port domainxml.Port) bool { return port.ID == portID })
		if r, _ := h.readRecord(portID); isSkipped || r == nil || r.DomainUUID != domainUUID { // The watcher reports a damaged record.
			continue
		}
		group.Go(func() error {
			return h.lockPort(ctx, portID, func(r *record) error {
				if r == nil || r.DomainUUID != domainUUID {
					return nil
				}
				return use(r)
			})
		})
	}
	return group.Wait()
}

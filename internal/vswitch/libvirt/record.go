package libvirt

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/vswitch/libvirt/domainxml"
)

const recordFormatVersion = 1

// A bindingState is what the host knows about its binding of a port.
type bindingState string

const (
	// stateBound means that the port was last seen on this host alone, with no offer and no request in flight.
	stateBound bindingState = "bound"
	// stateMigrating means that the port may have an offer or a second host.
	stateMigrating bindingState = "migrating"
	// stateUnconfirmed means that the port may be unbound, or become so by a request in flight.
	stateUnconfirmed bindingState = "unconfirmed"
)

// A record assigns a port to a domain. It survives a reboot, unlike the port's markers.
type record struct {
	FormatVersion int            `json:"format_version"`
	Port          domainxml.Port `json:"port"`
	DomainName    string         `json:"domain_name"`
	DomainUUID    string         `json:"domain_uuid"`
	State         bindingState   `json:"state"`
	// IsDetached means that the domain has since started without the port, which it then keeps neither at boot nor while it runs.
	IsDetached bool `json:"is_detached,omitzero"`
	// RetentionTime is the time until which an unanswered request may still bind the port.
	RetentionTime time.Time `json:"retention_time,omitzero"`
}

// The markers of a port are empty files in runtimeDirectory.
const (
	activeMarker   = ".active"   // The record's domain is between prepare and release.
	incomingMarker = ".incoming" // The next prepare belongs to a migration.
)

func formatPortID(portID uint64) string { return strconv.FormatUint(portID, 10) }

func (h *Host) getRecordPath(portID uint64) string {
	return h.getPath(recordDirectory, formatPortID(portID)+".json")
}

func (h *Host) getMarkerPath(portID uint64, marker string) string {
	return h.getPath(runtimeDirectory, formatPortID(portID)+marker)
}

func (h *Host) isActive(portID uint64) bool {
	return h.hasFile(runtimeDirectory, formatPortID(portID)+activeMarker)
}

func (h *Host) setMarker(portID uint64, marker string) error {
	return os.WriteFile(h.getMarkerPath(portID, marker), nil, 0o600)
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// readRecord returns nil if the port has none.
func (h *Host) readRecord(portID uint64) (*record, error) {
	stored, err := durable.ReadJSON[record](h.getRecordPath(portID), recordFormatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return &stored, nil
}

func (h *Host) writeRecord(r *record) error {
	r.FormatVersion = recordFormatVersion
	return durable.WriteJSON(h.getRecordPath(r.Port.ID), r, 0o600)
}

func (h *Host) setState(r *record, state bindingState) error {
	if r.State == state {
		return nil
	}
	r.State = state
	return h.writeRecord(r)
}

func (h *Host) listPortIDs() (portIDs []uint64) {
	paths, _ := filepath.Glob(h.getPath(recordDirectory, "*.json")) // The pattern is valid.
	for _, path := range paths {
		if portID, err := strconv.ParseUint(strings.TrimSuffix(filepath.Base(path), ".json"), 10, 64); err == nil {
			portIDs = append(portIDs, portID)
		}
	}
	return portIDs
}

// lockPort calls use with the port's record, or nil, while no other process does. The locks are striped, so that none is ever deleted.
func (h *Host) lockPort(ctx context.Context, portID uint64, use func(*record) error) error {
	const lockCount = 1021
	lockPath := h.getPath(runtimeDirectory, "locks", formatPortID(portID%lockCount))
	if err := errors.Join(os.MkdirAll(lockPath, 0o700), os.MkdirAll(h.getPath(recordDirectory), 0o700)); err != nil {
		return err
	}
	return durable.RunExclusively(ctx, lockPath, func() error {
		stored, err := h.readRecord(portID)
		if err != nil {
			return fmt.Errorf("%w: delete the file to bind the port again", err)
		}
		return use(stored)
	})
}

package libvirt

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"norvale.example/fabric/client"
)

const (
	pollInterval = 50 * time.Millisecond
	// requestLifetime is the time after which the client assumes that no attempt of a write can commit.
	requestLifetime = 100 * time.Second
	// spanTimeout bounds the wait for the switches that are neither side of a migration.
	spanTimeout = 2 * time.Second
	// removalTimeout bounds the wait for the switch to delete a released port's device.
	removalTimeout = 2 * time.Second
)

var (
	// errUnavailable means that this host may not bind the port now. Unlike an unreachable controller, it keeps a domain from starting.
	errUnavailable  = errors.New("the port is unavailable")
	errOfferAwaited = errors.New("its host has not offered the migration: is fabric-libvirt.service running there?")
	errRetained     = errors.New("an unanswered request may still bind the port")
)

// A session changes the binding of one locked port.
type session struct {
	*Host
	*record
	api      *client.Client
	hostName string
}

// runSession calls step with the current port, until that has not changed during the call. A nil port is deleted, or has no grant and
// no binding for this host.
func (h *Host) runSession(ctx context.Context, r *record, step func(*session, *client.Port) error) error {
	api, hostName, err := h.Connect()
	if err != nil {
		return err
	}
	defer api.Close()
	s := &session{Host: h, record: r, api: api, hostName: hostName}
	for {
		var current *client.Port
		if port, err := api.GetPort(ctx, r.Port.Tenant, r.Port.Name); err == nil && port.ID == r.Port.ID {
			current = &port
		} else if err != nil && !isAccessDenied(err) {
			return err
		}
		stepErr := step(s, current)
		if !client.HasStatus(stepErr, http.StatusPreconditionFailed) && !errors.Is(stepErr, errOfferAwaited) {
			return stepErr
		}
		// Otherwise the timeout of the next read would hide the cause.
		if deadline, _ := ctx.Deadline(); time.Until(deadline) < time.Second {
			return stepErr
		}
		time.Sleep(pollInterval)
	}
}

func isAccessDenied(err error) bool { return client.HasStatus(err, http.StatusForbidden) }

func waitUntil(ctx context.Context, isDone func() bool) bool {
	for !isDone() {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(pollInterval / 5):
		}
	}
	return true
}

// commitOperation first stores the state that holds until the result is known.
func (s *session) commitOperation(ctx context.Context, state bindingState, operationType string, port *client.Port) (version uint64, err error) {
	operation := client.Operation{Type: operationType, Tenant: s.Port.Tenant, Name: port.Name, ExpectedID: &port.ID, ExpectedVersion: &port.Version}
	if operationType == client.OperationPortMove || operationType == client.OperationMigrationBegin {
		operation.Host = s.hostName
	}
	if err := s.setState(s.record, state); err != nil {
		return 0, err
	}
	version, err = s.api.Commit(ctx, operation)
	switch {
	case err == nil:
		s.Logger.Info("changed a binding", "operation", operationType, "port", s.Port.String(), "domain", s.DomainName, "version", version)
	case client.IsOutcomeUnknown(err) && operation.Host != "":
		s.RetentionTime = time.Now().Add(requestLifetime)
		err = errors.Join(err, s.writeRecord(s.record))
	}
	return version, err
}

// acquireBinding gives the host a binding, and waits until the switches that must know it do.
func (s *session) acquireBinding(ctx context.Context, port *client.Port, isIncoming bool) error {
	switch {
	case port == nil:
		return fmt.Errorf("%w: it is deleted or not granted to host %q: see `fabricctl port grant`", errUnavailable, s.hostName)
	case port.MigrationHost == s.hostName:
		return s.awaitMigration(ctx, port.Version, port.Host)
	case port.MigrationHost != "":
		return fmt.Errorf("%w: it is migrating from host %q to host %q", errUnavailable, port.Host, port.MigrationHost)
	case port.Host == s.hostName:
		return s.confirmBinding(ctx, port)
	case port.Host == "":
		version, err := s.commitOperation(ctx, stateUnconfirmed, client.OperationPortMove, port)
		if err != nil {
			return err
		}
		return errors.Join(s.setState(s.record, stateBound), s.awaitSwitch(ctx, version, s.hostName))
	case !isIncoming:
		return fmt.Errorf("%w: it is bound to host %q", errUnavailable, port.Host)
	case !port.MigrationOffered:
		return fmt.Errorf("%w: it is bound to host %q, and %w", errUnavailable, port.Host, errOfferAwaited)
	default:
		version, err := s.commitOperation(ctx, stateMigrating, client.OperationMigrationBegin, port)
		if err != nil {
			return err
		}
		return s.awaitMigration(ctx, version, port.Host)
	}
}

// confirmBinding requires that port is on this host alone. It writes even without an offer, which voids the requests in flight.
func (s *session) confirmBinding(ctx context.Context, port *client.Port) error {
	if s.State == stateBound && !port.MigrationOffered {
		return nil
	}
	if _, err := s.commitOperation(ctx, s.State, client.OperationMigrationWithdraw, port); err != nil && !isAccessDenied(err) { // A fenced host cannot write.
		return err
	}
	return s.setState(s.record, stateBound)
}

// awaitMigration prevents a switch-over before both sides exchange connections. A third host that is down does not block it.
func (s *session) awaitMigration(ctx context.Context, version uint64, sourceHost string) error {
	if err := s.setState(s.record, stateMigrating); err != nil {
		return err
	}
	if enforcement, err := s.api.GetEnforcement(ctx, version, client.EnforcementOptions{Wait: spanTimeout}); err != nil || enforcement.Enforced {
		return err
	}
	return errors.Join(s.awaitSwitch(ctx, version, sourceHost), s.awaitSwitch(ctx, version, s.hostName))
}

func (s *session) awaitSwitch(ctx context.Context, version uint64, hostName string) error {
	deadline, _ := ctx.Deadline()
	enforcement, err := s.api.GetEnforcement(ctx, version, client.EnforcementOptions{Host: hostName, Wait: max(time.Until(deadline)-time.Second, 0)})
	if err == nil && !enforcement.Enforced {
		return fmt.Errorf("the switch of host %q has not applied version %d", hostName, version)
	}
	return err
}

// reconcileBinding makes the binding of a locked port agree with the state of its domain. Unless isForced, it contacts no controller about a
// port that needs nothing by its record.
func (h *Host) reconcileBinding(ctx context.Context, r *record, isForced bool) error {
	if !h.isActive(r.Port.ID) {
		isKept := !r.IsDetached && h.resumesAtBoot(r.DomainName)
		// Outside the operation release, a status file means that the domain runs although its marker was lost.
		if !isForced && !r.IsDetached && (isKept && r.State == stateBound || h.hasFile(statusDirectory, r.DomainName+".xml")) {
			return nil
		}
		return h.runSession(ctx, r, func(s *session, port *client.Port) error { return s.releaseBinding(ctx, port, isKept) })
	}
	isLeaving, err := h.isMigratingOut(r.DomainName)
	if err != nil || r.State == stateBound && !isLeaving {
		return err
	}
	return h.runSession(ctx, r, func(s *session, port *client.Port) error { return s.maintainBinding(ctx, port, isLeaving) })
}

// maintainBinding serves a running domain. It does not undo an operator's port_unbind.
func (s *session) maintainBinding(ctx context.Context, port *client.Port, isLeaving bool) (err error) {
	switch {
	case port != nil && port.Host == "" && s.State == stateUnconfirmed:
		return s.acquireBinding(ctx, port, false)
	case port != nil && port.MigrationHost != "":
		return s.setState(s.record, stateMigrating)
	case port == nil || port.Host != s.hostName:
		return fmt.Errorf("%w: domain %q runs, but the port is not bound to this host", errUnavailable, s.DomainName)
	case !isLeaving:
		return s.confirmBinding(ctx, port)
	case !port.MigrationOffered:
		_, err = s.commitOperation(ctx, stateMigrating, client.OperationMigrationOffer, port)
	}
	return err
}

// releaseBinding serves a stopped domain. isKept keeps a binding that is the port's only one.
func (s *session) releaseBinding(ctx context.Context, port *client.Port, isKept bool) (err error) {
	switch {
	case port == nil || port.Host != s.hostName && port.MigrationHost != s.hostName:
		if time.Now().Before(s.RetentionTime) {
			return errRetained
		}
		return s.deleteRecord()
	case port.MigrationHost == s.hostName:
		_, err = s.commitOperation(ctx, stateMigrating, client.OperationMigrationAbort, port)
	case port.MigrationHost != "":
		_, err = s.commitOperation(ctx, stateMigrating, client.OperationMigrationComplete, port)
	case isKept:
		return s.confirmBinding(ctx, port)
	case !slices.Contains(port.GrantedHosts, s.hostName): // An orchestrator has bound it, or revoked the grant.
		if err := s.confirmBinding(ctx, port); err != nil {
			return err
		}
		return s.deleteRecord()
	default:
		_, err = s.commitOperation(ctx, stateUnconfirmed, client.OperationPortUnbind, port)
	}
	if err != nil {
		return err
	}
	// The next start must not attach to a device that the switch is about to delete.
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	waitUntil(ctx, func() bool { return !s.HasDevice(port.ID) })
	return s.deleteRecord()
}

func (s *session) deleteRecord() error {
	if err := s.GuestData.Delete(s.Port.ID); err != nil {
		return err
	}
	return removeIfPresent(s.getRecordPath(s.Port.ID))
}

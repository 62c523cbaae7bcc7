package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/pki"
)

func (s *server) listHosts(r *request) (client.Page[client.HostStatus], error) {
	limit, err := r.getLimit(maxPageSize)
	if err == nil {
		err = s.beginWork(r, 0)
	}
	if err != nil {
		return client.Page[client.HostStatus]{}, err
	}
	after := r.getString(afterNameParameter)
	page, err := s.Status.ListHosts(r.Context(), r.actor, intent.Page{After: after, Limit: limit})
	if err != nil {
		return page, err
	}
	for _, machine := range s.Status.ListUnregisteredMachines() {
		if machine.Name > after && (page.Next == "" || machine.Name <= page.Next) {
			page.Items = append(page.Items, machine)
		}
	}
	slices.SortStableFunc(page.Items, func(a, b client.HostStatus) int { return strings.Compare(a.Name, b.Name) })
	return page, nil
}

func (s *server) getHost(r *request) (client.HostStatus, error) {
	host, err := readState(s, func(state *intent.State) (client.Host, error) {
		return state.GetHost(r.actor, r.PathValue("host"))
	})
	if err != nil && convertError(err).Status == http.StatusNotFound {
		for _, machine := range s.Status.ListUnregisteredMachines() {
			if machine.Name == r.PathValue("host") {
				return machine, nil
			}
		}
	}
	if err != nil {
		return client.HostStatus{}, err
	}
	statuses, err := s.Status.GetHostStatuses(r.Context(), []client.Host{host})
	if err != nil {
		return client.HostStatus{}, err
	}
	return statuses[0], nil
}

// newSwitchHandler serves a query to the switch that the path value host names.
func newSwitchHandler[Response any](query func(ctx context.Context, host string) (Response, error)) handler {
	return newJSONHandler(func(r *request) (response Response, err error) {
		host, key := r.PathValue("host"), r.Header.Get(client.QueryIDHeader)
		if len(key) > maxIdempotencyKeyLength {
			return response, newFieldProblem(client.QueryIDHeader, "has %d bytes, expected at most %d", len(key), maxIdempotencyKeyLength)
		}
		if key != "" {
			key = fmt.Sprintf("%d %q %s", r.actor.TokenID, r.URL.Path, key)
		}
		return diagnostics.JoinQuery(r.Context(), r.server.Diagnostics, key, func(ctx context.Context) (Response, error) { return query(ctx, host) })
	})
}

func (s *server) tracePacket(r *request, packet *client.TraceRequest) (client.Trace, error) {
	if err := s.beginResourceRead(r, math.MaxInt); err != nil {
		return client.Trace{}, err
	}
	r.workCost += costPerTrace
	s.finishWork(r, 0) // A trace is charged in advance, because it waits for switches.
	trace, err := s.Diagnostics.Trace(r.Context(), r.actor, r.PathValue("tenant"), *packet)
	return trace, cmp.Or(s.checkToken(r), err)
}

func (s *server) enrollHost(r *request, body *client.EnrollmentRequest) (enrollment client.Enrollment, err error) {
	signingRequest := []byte(body.SigningRequest)
	subject := pki.Subject{Identity: pki.Identity{Role: pki.RoleHost, Name: body.Name}, Lifetime: s.CertificateLifetime}
	// A trial signature keeps an invalid signing request from registering the host.
	if _, err := s.Replica.GetAuthority().SignRequest(signingRequest, subject); err != nil {
		return enrollment, newFieldProblem("signing_request", "%v", err)
	}
	var mayEnroll bool
	s.Replica.ReadLocal(func(state *intent.State) { mayEnroll = state.MayEnroll(r.actor, body.Name) })
	if mayEnroll { // Otherwise the command is rejected, or returns the result of an earlier attempt.
		if err := s.Restore.PrepareEnrollment(r.Context(), body); err != nil {
			return enrollment, err
		}
	}
	previous := s.Replica.FindReenrolledHost(body.Name)
	if err := s.checkVersionMarkSupport(r, previous); err != nil {
		return enrollment, err
	}
	committed, err := s.commitCommand(r, intent.Command{
		Actor: r.actor,
		Time:  wallclock.Now(),
		// A retry succeeds, but only for the key that the first attempt presented.
		IdempotencyKey: fmt.Sprintf("enrollment-%x", sha256.Sum256(signingRequest)),
		Operations: []client.Operation{
			{Type: client.OperationHostEnroll, Name: body.Name, Rack: body.Rack, TunnelAddress: body.TunnelAddress},
		},
	})
	if err != nil {
		return enrollment, err
	}
	host, err := readState(s, func(state *intent.State) (*intent.Host, error) {
		return state.GetEnrolledHost(r.actor, body.Name, committed.Version)
	})
	if err != nil {
		return enrollment, err
	}
	subject.ID, subject.EnrolledVersion = host.ID, committed.Version
	certificate, err := s.Replica.GetAuthority().SignRequest(signingRequest, subject)
	if err != nil {
		return enrollment, err
	}
	s.Logger.Info("host enrolled", "host", host.Name, "host_id", host.ID, "token", r.actor.Name)
	enrollment = client.Enrollment{HostID: host.ID, Certificate: string(certificate), Authority: string(s.Replica.GetAuthority().CertificatePEM())}
	enrollment.Version = committed.Version
	enrollment.MinTableVersion = s.Replica.GetMinTableVersion(r.Context(), host, previous)
	for _, member := range s.Replica.Consensus().GetMembers() {
		enrollment.SwitchAddresses = append(enrollment.SwitchAddresses, member.SwitchAddress)
	}
	return enrollment, nil
}

// checkVersionMarkSupport refuses a client that would ignore min_table_version. Its switch would be rejected anyway.
func (s *server) checkVersionMarkSupport(r *request, reenrolledHost *intent.Host) error {
	if reenrolledHost == nil || r.Header.Get(client.VersionMarksHeader) == "true" {
		return nil
	}
	return newProblem(intent.CodeStateConflict, "another machine may have run as host %q, and a client without the header %s: true "+
		"keeps an outdated table: upgrade fabric-switch before it enrolls", reenrolledHost.Name, client.VersionMarksHeader)
}

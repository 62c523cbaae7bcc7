package replica

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/wire/pki"
)

// targetSource implements reconciler.Source.
type targetSource struct{ *Replica }

func (s targetSource) ReadTarget(hostID uint64, read func(reconciler.Target) error) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return read(reconciler.Target{
		Version:       s.state.Version(),
		Witness:       s.witness,
		Segments:      s.compiler.ListSegments(hostID),
		TunnelAddress: getTunnelAddress(s.state, hostID),
		IsHeld:        s.state.IsRestoreHeld(),
	})
}

// getTunnelAddress returns an invalid address if the host is not registered.
func getTunnelAddress(state *intent.State, hostID uint64) netip.AddrPort {
	if host := state.GetHostByID(hostID); host != nil {
		return host.TunnelAddress
	}
	return netip.AddrPort{}
}

func (s targetSource) WaitCurrent(ctx context.Context) error { return s.node.WaitReady(ctx) }

func (s targetSource) GetConfirmedTime() time.Time { return s.node.GetConfirmedTime() }

// ObserveWitness ignores a witness that is not authentic, so that a faulty host cannot block elections.
func (s targetSource) ObserveWitness(witness []byte) error {
	if position, isAuthentic := s.witnesses.decodeWitness(witness); isAuthentic {
		return s.node.ObserveWitness(position)
	}
	return nil
}

func (s targetSource) ListSwitchAddresses() map[string]string {
	addresses := map[string]string{}
	for _, member := range s.node.GetMembers() {
		if member.Voter {
			addresses[s.getTrackerName(member.Name)] = member.SwitchAddress
		}
	}
	return addresses
}

// getTrackerName returns the name by which package enforcement knows a replica.
func (r *Replica) getTrackerName(replicaName string) string {
	if replicaName == r.transport.Name() {
		return enforcement.LocalReplica
	}
	return replicaName
}

func (s targetSource) RenewCertificate(ctx context.Context, host pki.Identity, requestPEM []byte) ([]byte, error) {
	err := s.Read(ctx, func(state *intent.State) error {
		if state.GetHostByID(host.ID) == nil {
			return fmt.Errorf("%w: id=%d", ErrUnknownHost, host.ID)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return s.config.Authority.SignRequest(requestPEM, pki.Subject{Identity: host, Lifetime: s.config.CertificateLifetime})
}

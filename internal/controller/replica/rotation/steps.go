package rotation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/pki"
)

const maxListedHostCount, maxNamedNodeCount = 1000, 20

// otherRoles has the role of the second CA in each phase that has one.
var otherRoles = map[pki.Phase]string{pki.PhasePrepared: "next", pki.PhaseReissued: "former"}

// readAuthority returns the CA at exactly the step of the local state.
func (m *Monitor) readAuthority() (intent.AuthorityState, *pki.Authority, error) {
	certificatePEM, keyPEM := m.Replica.GetAuthority().CertificatePEM(), m.Replica.GetAuthority().KeyPEM()
	committed := m.readState()
	if committed.Number > 0 {
		keyPEM = committed.Keys
	}
	authority, err := pki.ParseAuthority(certificatePEM, keyPEM)
	return committed, authority, err
}

// GetStatus asks every member for its step. The local state must be current.
func (m *Monitor) GetStatus(ctx context.Context) (client.AuthorityStatus, error) {
	committed, authority, err := m.readAuthority()
	if err != nil {
		return client.AuthorityStatus{}, err
	}
	return m.buildStatus(ctx, committed, authority), nil
}

func (m *Monitor) buildStatus(ctx context.Context, committed intent.AuthorityState, authority *pki.Authority) client.AuthorityStatus {
	_, phase := authority.GetStep()
	hosts := m.listPendingHosts(committed)
	status := client.AuthorityStatus{
		Step: committed.Number, Version: committed.Version, Phase: string(phase), Certificates: string(authority.CertificatePEM()),
		PendingReplicas: []client.PendingNode{}, PendingHosts: []client.PendingNode{}, PendingHostCount: len(hosts),
	}
	for index, certificate := range authority.ListCertificates() {
		status.Authorities = append(status.Authorities, client.AuthorityCertificate{
			Role: []string{"current", otherRoles[phase]}[index], Subject: certificate.Subject.String(),
			SHA256: fmt.Sprintf("%x", sha256.Sum256(certificate.Raw)), ExpiresAt: certificate.NotAfter,
		})
	}
	for _, host := range hosts[:min(len(hosts), maxListedHostCount)] {
		reason := "disconnected"
		if m.Replica.Tracker().IsHostConnected(host.ID) {
			reason = "updating"
		}
		status.PendingHosts = append(status.PendingHosts, client.PendingNode{Name: host.Name, Reason: reason})
	}
	if committed.Number > 0 {
		status.PendingReplicas = m.listPendingReplicas(ctx, committed.Number)
	}
	return status
}

func (m *Monitor) listPendingReplicas(ctx context.Context, step uint64) []client.PendingNode {
	members := m.Replica.Consensus().GetMembers()
	pending := make([]client.PendingNode, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			if installed, err := m.fetchStep(ctx, member); err != nil {
				pending[index] = client.PendingNode{Name: member.Name, Reason: err.Error()}
			} else if installed < step {
				pending[index] = client.PendingNode{Name: member.Name, Reason: fmt.Sprint("at step ", installed)}
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(pending, func(node client.PendingNode) bool { return node.Name == "" })
}

func (m *Monitor) fetchStep(ctx context.Context, member consensus.Member) (uint64, error) {
	peers := m.Replica.Transport()
	if member.Name == peers.Name() {
		return m.installAuthority(ctx)
	}
	ctx, cancel := peers.WithCallTimeout(ctx, replica.CallTimeout)
	defer cancel()
	var response bytes.Buffer
	if err := peers.CallTransfer(ctx, transport.Request{Name: member.Name, Address: member.PeerAddress, Kind: transport.KindAuthority}, &response); err != nil {
		return 0, err
	}
	return strconv.ParseUint(response.String(), 10, 64)
}

// BuildCommand returns the command of a step whose predecessor is acknowledged, or nil if that step is committed. The local
// state must be current.
func (m *Monitor) BuildCommand(ctx context.Context, actor intent.Actor, request *client.AuthorityStep) (*intent.Command, error) {
	committed, authority, err := m.readAuthority()
	if err != nil {
		return nil, err
	}
	phase := pki.Phase(request.Phase)
	next, err := m.parseRequest(request)
	switch _, currentPhase := authority.GetStep(); {
	case err != nil:
		return nil, err
	case committed.Number == request.ExpectedStep+1 && currentPhase == phase && (next == nil || bytes.HasSuffix(authority.CertificatePEM(), next.CertificatePEM())):
		return nil, nil
	case committed.Number != request.ExpectedStep:
		return nil, newError(intent.CodePreconditionFailed, "expected_step", "the CA has step %d, but expected_step is %d", committed.Number, request.ExpectedStep)
	}
	keys, err := authority.BuildNextStep(phase, next)
	if err != nil {
		return nil, newError(intent.CodeStateConflict, "phase", "%v", err)
	}
	if err := m.checkAcknowledged(ctx, committed, authority, request); err != nil {
		return nil, err
	}
	return &intent.Command{
		Actor: actor, Time: wallclock.Now(), Operations: []client.Operation{{Type: client.OperationAuthorityStep, Name: request.Phase}},
		AuthorityStep: &intent.AuthorityStep{Number: committed.Number + 1, Keys: keys, AwaitsHosts: phase != pki.PhasePrepared},
	}, nil
}

// parseRequest returns the next CA of request, or nil.
func (m *Monitor) parseRequest(request *client.AuthorityStep) (*pki.Authority, error) {
	switch phase := pki.Phase(request.Phase); {
	case phase != pki.PhaseSteady && otherRoles[phase] == "":
		return nil, newError(intent.CodeInvalid, "phase", "invalid phase %.64q, expected prepared, reissued or steady", phase)
	case request.AbandonHosts && phase != pki.PhaseSteady:
		return nil, newError(intent.CodeInvalid, "abandon_hosts", "abandon_hosts needs the phase steady")
	case request.Certificate == "" && request.Key == "":
		return nil, nil
	case phase != pki.PhasePrepared:
		return nil, newError(intent.CodeInvalid, "certificate", "certificate and key need the phase prepared")
	}
	next, err := pki.ParseAuthority([]byte(request.Certificate), []byte(request.Key))
	if err == nil {
		err = next.CheckUsable(m.Subject)
	}
	if err != nil {
		return nil, newError(intent.CodeInvalid, "certificate", "%v", err)
	}
	return next, nil
}

func (m *Monitor) checkAcknowledged(ctx context.Context, committed intent.AuthorityState, authority *pki.Authority, request *client.AuthorityStep) error {
	if _, phase := authority.GetStep(); phase == pki.PhasePrepared && request.Phase == client.AuthorityPrepared {
		return nil // The replaced CA has signed nothing, and may be one that a replica cannot use.
	}
	status := m.buildStatus(ctx, committed, authority)
	if len(status.PendingReplicas) > 0 {
		return newError(intent.CodeStateConflict, "phase", "replicas have not acknowledged step %d: %s; repair or remove them",
			status.Step, formatNodes(status.PendingReplicas))
	}
	if status.PendingHostCount > 0 && request.Phase == client.AuthoritySteady && !request.AbandonHosts {
		return newError(intent.CodeStateConflict, "abandon_hosts", "%d hosts lack a certificate of the new CA: %s; wait for them, or abandon them and "+
			"enroll them again", status.PendingHostCount, formatNodes(status.PendingHosts))
	}
	return nil
}

func formatNodes(nodes []client.PendingNode) string {
	var texts []string
	for _, node := range nodes[:min(len(nodes), maxNamedNodeCount)] {
		texts = append(texts, node.Name+" ("+node.Reason+")")
	}
	return strings.Join(texts, ", ")
}

func newError(code intent.ErrorCode, field, format string, arguments ...any) error {
	return &intent.Error{Code: code, OperationIndex: -1, Field: field, Message: fmt.Sprintf(format, arguments...)}
}

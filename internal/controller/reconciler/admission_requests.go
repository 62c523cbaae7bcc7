package reconciler

import (
	"net/netip"
	"time"

	"norvale.example/fabric/internal/controller/acceptor"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/protocol"
)

// An admissionJudge implements acceptor.Replica. It only estimates what the authenticated Hello will cause.
type admissionJudge struct{ *Reconciler }

func (j admissionJudge) GetStaleness() time.Duration {
	_, staleness := j.getStaleness()
	return staleness
}

func (j admissionJudge) PredictStall() (delay time.Duration, isSuspected bool) {
	overdueDuration := time.Duration(j.peerOverdueDuration.Load())
	if delay = j.getStallDelay() - overdueDuration; delay > 0 {
		delay += stallCheckInterval
	}
	return delay, overdueDuration > 0
}

func (j admissionJudge) ObserveCommitProof(proof []byte) bool {
	return j.config.Source.ObserveCommitProof(proof)
}

func (j admissionJudge) HasAnswerWithoutQuorum(request *protocol.AdmissionRequest, sourceIP netip.Addr) bool {
	source := j.config.Source
	machine := intent.Machine{HostID: request.HostId, TunnelAddress: netip.AddrPortFrom(sourceIP, uint16(request.TunnelPort))}
	if request.Version == 0 {
		return false
	}
	if source.IsRetired(machine, request.Version, request.CommitProof) {
		return request.DigestLow != 0 // It has segments.
	}
	var isOutdated bool
	_ = source.ReadHost(request.HostId, func(target Target) error { // A superseded replica has no answer.
		isOutdated = target.TunnelAddress == machine.TunnelAddress &&
			request.Version < max(target.Installation.Version, j.config.Tracker.GetAppliedVersion(request.HostId))
		return nil
	})
	return isOutdated
}

// GetPriority ranks a machine that is not registered with those whose table is current.
func (j admissionJudge) GetPriority(request *protocol.AdmissionRequest, sourceIP netip.Addr) acceptor.Priority {
	priority := acceptor.PriorityCurrent
	_ = j.config.Source.ReadTarget(request.HostId, func(target Target) error {
		switch {
		case target.TunnelAddress.Addr() != sourceIP:
		case request.Version == 0:
			priority = acceptor.PriorityEmpty
		case request.DigestLow != sumDigests(target.Segments).Low:
			priority = acceptor.PriorityOutdated
		}
		return nil
	})
	return priority
}

package replica

import (
	"context"
	"time"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/controller/replica/agreement"
)

const DialGracePeriod, MinBackgroundChangeCount = dialGracePeriod, minBackgroundChangeCount

type CommitProofClaim = commitProofClaim

func (r *Replica) GetStateMachine() consensus.StateMachine { return stateMachine{r} }
func (r *Replica) NewSpanPruner() func(context.Context)    { return (&spanPruner{replica: r}).pruneSpans }
func (r *Replica) Agreement() *agreement.Monitor           { return r.agreement }
func (r *Replica) IsLeader() bool                          { return r.isLeader() }
func (r *Replica) HasFormerSwitchContact() bool            { return r.hasFormerSwitchContact() }
func (r *Replica) GetGraceEndTime() time.Time              { return *r.machines.graceEndTime.Load() }
func (r *Replica) CollectReports() intent.Observation      { return r.machines.collectReports() }
func (r *Replica) GetTargetSource() reconciler.Source      { return targetSource{r} }

func (r *Replica) EncodeCommitProof(claim CommitProofClaim) []byte {
	return r.commitProofs.encodeClaim(claim, true)
}

func (r *Replica) DecodeCommitProof(commitProof []byte) (claim CommitProofClaim, isAuthentic bool) {
	return r.commitProofs.decodeClaim(commitProof)
}

// ApplyLocally changes the state without a log entry.
func (r *Replica) ApplyLocally(command *intent.Command) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, err := r.state.Apply(command)
	return err
}
func (r *Replica) Reconciler() *reconciler.Reconciler { return r.reconciler }

// SetMaxFeatureLevel makes the replica report the level of another release. It must precede Run.
func (r *Replica) SetMaxFeatureLevel(level int) { r.maxFeatureLevel = level }

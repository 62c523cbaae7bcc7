package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/intent"
)

// Large reads, dry runs and transactions of one tenant run on a fork of that tenant, so they do not delay the applier.

const (
	// maxPreparationAttempts bounds the repetitions for a tenant whose other changes keep outdating a preparation.
	maxPreparationAttempts = 3
	// minPeerPreparationWait is how long a proposal waits for the other replicas, beyond twice this replica's time.
	minPeerPreparationWait = 50 * time.Millisecond
	// maxLockedResourceCount resources are read in about 0.1 ms.
	maxLockedResourceCount = 256
)

// ReadTenant is ReadLocal for a function that reads only the resources of one tenant.
func (r *Replica) ReadTenant(tenant string, actor intent.Actor, read func(*intent.State)) {
	var fork *intent.State
	r.ReadLocal(func(state *intent.State) {
		if _, err := state.GetTenant(actor, tenant); err != nil || state.CountResources(tenant) <= maxLockedResourceCount {
			read(state)
		} else {
			fork = state.ForkTenant(tenant)
		}
	})
	if fork != nil {
		read(fork)
	}
}

// dryRunOnFork returns a nil fork if command needs the whole state, or is too small for a fork.
func (r *Replica) dryRunOnFork(command *intent.Command) (fork *intent.State, affectedHosts []string, err error) {
	if r.IsLarge(command) {
		r.ReadLocal(func(state *intent.State) { fork = state.ForkForTransaction(command) })
	}
	if fork == nil {
		return nil, nil, nil
	}
	affectedHosts, err = fork.DryRun(command)
	r.costs.chargePreparation(command.Actor, fork.GetPayer(command.Actor, command.Operations), fork.GetWork())
	if fork.IsInsufficient() {
		return nil, nil, nil
	}
	return fork, affectedHosts, err
}

// IsLarge reports whether command has a transaction that runs on a fork.
func (r *Replica) IsLarge(command *intent.Command) bool {
	return len(command.ListLargeTransactions(r.countRules)) > 0
}

func (r *Replica) countRules(actor intent.Actor, tenant, network string) (count int) {
	r.ReadLocal(func(state *intent.State) { count = state.CountRules(actor, tenant, network) })
	return count
}

// A preparer executes large transactions before they are proposed.
type preparer struct {
	*Replica
	commandCache
}

func newPreparer(r *Replica) *preparer {
	p := &preparer{Replica: r}
	r.transport.HandleCall(transport.KindPreparation, p.handlePreparationCall)
	return p
}

// prepareProposal has every replica decode command, and execute its large transactions, before it is proposed. An error is
// the final answer to command, which has had no effect.
func (p *preparer) prepareProposal(ctx context.Context, command *intent.Command, encoded []byte) error {
	transactions := command.ListLargeTransactions(p.countRules)
	if len(transactions) == 0 && intent.GetUncompressedSize(encoded) <= maxDecodeAheadSize {
		return nil
	}
	for range maxPreparationAttempts {
		if !p.reserveIDs(ctx, transactions) {
			break
		}
		isOutdated, err := p.prepareOnAllReplicas(ctx, encoded, command.IdempotencyKey != "" || command.Batch != nil)
		if err != nil || !isOutdated {
			return err
		}
	}
	return nil
}

// reserveIDs reports whether it succeeded. The proposal that follows reports the cause of a failure.
func (p *preparer) reserveIDs(ctx context.Context, transactions []*intent.Command) bool {
	for _, transaction := range transactions {
		var reservation *intent.Reservation
		p.ReadLocal(func(state *intent.State) { reservation = state.GetMissingReservation(transaction) })
		if reservation == nil {
			continue
		}
		if _, err := p.Commit(ctx, intent.Command{Reservation: reservation}); err != nil {
			return false
		}
	}
	return true
}

// prepareOnAllReplicas returns the rejection of a transaction whose result need not be stored. That is a linearizable read.
func (p *preparer) prepareOnAllReplicas(ctx context.Context, encoded []byte, storesResult bool) (isOutdated bool, err error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	callCtx, cancelCalls := context.WithCancel(ctx)
	defer cancelCalls()
	startCalls := sync.OnceFunc(func() {
		for _, member := range p.node.GetMembers() {
			// A replica whose call fails applies the entry without a preparation.
			call := func(ctx context.Context) {
				_, _ = p.transport.Call(ctx, member.Name, transport.KindPreparation, encoded)
			}
			switch {
			case member.Name == p.transport.Name() || !p.transport.IsResponsive(member.Name):
			case member.Relay: // No commit waits for a relay.
				go func() {
					ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), CallTimeout)
					defer cancel()
					call(ctx)
				}()
			default:
				calls.Go(func() { call(callCtx) })
			}
		}
	})
	if storesResult {
		startCalls()
	}
	startTime := time.Now()
	command, transactions, err := p.prepareCommand(ctx, encoded)
	if err == nil && !storesResult {
		err = command.GetPreparedRejection()
	}
	if err != nil {
		return false, err
	}
	startCalls()
	timeout := time.AfterFunc(min(minPeerPreparationWait+2*time.Since(startTime), preparedCommandLifetime/2), cancelCalls)
	defer timeout.Stop()
	calls.Wait()
	p.ReadLocal(func(state *intent.State) {
		isOutdated = slices.ContainsFunc(transactions, func(transaction *intent.Command) bool {
			return state.IsPreparationOutdated(transaction) || state.GetMissingReservation(transaction) != nil
		})
	})
	p.putCommand(encoded, command)
	return isOutdated, nil
}

func (p *preparer) handlePreparationCall(ctx context.Context, _ string, encoded []byte) ([]byte, error) {
	command, _, err := p.prepareCommand(ctx, encoded)
	if err == nil {
		p.putCommand(encoded, command)
	}
	return nil, err
}

// prepareCommand returns the decoded command and its large transactions.
func (p *preparer) prepareCommand(ctx context.Context, encoded []byte) (
	command *intent.Command, transactions []*intent.Command, err error,
) {
	command = p.takeCommand(encoded)
	if command == nil {
		command, err = intent.DecodeCommand(encoded)
	}
	if err == nil {
		err = p.CheckReady(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	transactions = command.ListLargeTransactions(p.countRules)
	for _, transaction := range transactions {
		if ctx.Err() != nil {
			break
		}
		var fork *compiler.Compiler
		var accountName string
		p.ReadLocal(func(state *intent.State) {
			fork, accountName = p.compiler.Fork(transaction), state.GetPayer(transaction.Actor, transaction.Operations[:1])
		})
		if fork != nil {
			p.costs.chargePreparation(transaction.Actor, accountName, fork.Prepare(transaction))
		}
	}
	return command, transactions, nil
}

package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"reflect"

	"github.com/go-json-experiment/json/jsontext"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
)

const (
	maxSessionIDLength = 255
	// refusalsPerRequest is the number of logged refusals that count as one request toward a tenant token's rate limit.
	refusalsPerRequest = 8
)

// createSession counts as one transaction, because it writes a log entry.
func (s *server) createSession(r *request) (client.Session, error) {
	if refusal := s.checkTransactionRate(r, nil); refusal != nil {
		return client.Session{}, refusal
	}
	id, err := runCommit(context.WithoutCancel(r.Context()), &s.commitTimeout, false, func(ctx context.Context) (string, error) {
		return s.Replica.CommitSession(ctx, intent.Command{Actor: r.actor, Time: wallclock.Now(), SessionNonce: rand.Text()})
	})
	return client.Session{ID: id, Window: intent.GetSessionWindow(s.Replica.GetSummary().FeatureLevel)}, err
}

// A batchBody is a client.Batch whose transactions are decoded separately, so that a malformed one rejects only itself.
type batchBody struct {
	Session      string           `json:"session"`
	Sequence     uint64           `json:"sequence"`
	Predecessor  uint64           `json:"predecessor"`
	Transactions []jsontext.Value `json:"transactions"`
}

func (b *batchBody) validateEnvelope() error {
	switch {
	case b.Session == "" || len(b.Session) > maxSessionIDLength:
		return newFieldProblem("session", "has %d bytes, expected an id from POST /v1/sessions", len(b.Session))
	case b.Sequence == 0:
		return newFieldProblem("sequence", "is 0 or absent, expected at least 1")
	case b.Predecessor >= b.Sequence:
		return newFieldProblem("predecessor", "is %d, expected less than sequence=%d", b.Predecessor, b.Sequence)
	case len(b.Transactions) == 0 || len(b.Transactions) > client.MaxBatchLength:
		return newFieldProblem("transactions", "has %d elements, expected 1 to %d", len(b.Transactions), client.MaxBatchLength)
	}
	return nil
}

func (s *server) newBatchHandler() handler {
	result := newBodyHandler(s.commitBatch)
	result.requestType = reflect.TypeFor[client.Batch]()
	return result
}

func (s *server) commitBatch(r *request, body *batchBody) (response client.BatchResults, err error) {
	wait, err := r.getWait()
	if err != nil {
		return response, err
	}
	if err := body.validateEnvelope(); err != nil {
		return response, err
	}
	hasWait := r.query.Has(waitParameter.name)
	if hasWait { // After the commit, an error status would misreport the batch as refused.
		if err := r.reserveWaitMemory(len(body.Transactions)); err != nil {
			return response, err
		}
	}
	outcomes, isCongested, err := s.proposeBatch(r, body)
	if err != nil {
		return response, err
	}
	s.setRoleHeader(r.writer)
	response.Window = intent.GetSessionWindow(s.Replica.GetSummary().FeatureLevel)
	response.Results = make([]client.BatchResult, len(outcomes))
	for index, outcome := range outcomes {
		response.Results[index].Version = outcome.Version
		response.Results[index].Congested = index < len(isCongested) && isCongested[index] // A repetition returns the stored outcomes.
		if outcome.Rejection != nil {
			response.Results[index].Error = convertError(outcome.Rejection)
		}
	}
	if hasWait {
		s.addEnforcement(r, response.Results, wait)
	}
	return response, nil
}

func (s *server) setRoleHeader(writer http.ResponseWriter) {
	role := client.RoleHeaderFollower
	if s.Replica.Consensus().IsLeader() {
		role = client.RoleHeaderLeader
	}
	writer.Header().Set(client.RoleHeader, role)
}

func (s *server) proposeBatch(r *request, body *batchBody) (outcomes []intent.Outcome, isCongested []bool, err error) {
	entry := intent.Command{Actor: r.actor, Time: wallclock.Now()}
	transactions := make([]intent.BatchTransaction, len(body.Transactions))
	operationLists := make([][]client.Operation, len(transactions))
	for index, encoded := range body.Transactions {
		transactions[index] = s.decodeBatchTransaction(r, entry, encoded)
		operationLists[index] = transactions[index].Operations
	}
	progress := s.batchOrder.addRequest(r, body.Session)
	defer s.batchOrder.removeRequest(progress)
	// The wait precedes admission, because the predecessor may need the same slots.
	if err := s.waitForPredecessor(r, body, progress); err != nil {
		return nil, nil, err
	}
	refusals, isCongested, release, err := s.admitBatch(r, operationLists)
	if err != nil {
		return nil, nil, err
	}
	defer func() { release(err) }()
	refuseInOrder(transactions, refusals)
	s.chargeRefusals(r, transactions)
	entry.Batch = &intent.Batch{SessionID: body.Session, Sequence: body.Sequence, Predecessor: body.Predecessor, Transactions: transactions}
	// A client that disconnects cannot withdraw its proposal, so it must not free its slot in the window.
	ctx := consensus.WithProposalObserver(context.WithoutCancel(r.Context()), func() { progress.recordProposal(body.Sequence) })
	outcomes, err = runCommit(ctx, &s.commitTimeout, s.Replica.IsLarge(&entry), func(ctx context.Context) ([]intent.Outcome, error) {
		return s.Replica.CommitBatch(ctx, entry)
	})
	return outcomes, isCongested, err
}

// decodeBatchTransaction takes the actor and the time from command.
func (s *server) decodeBatchTransaction(r *request, command intent.Command, encoded []byte) intent.BatchTransaction {
	var transaction client.Transaction
	err := decodeJSON(encoded, &transaction)
	if err == nil {
		command.Operations = transaction.Operations
		err = s.checkCommand(r, &command)
	}
	if err != nil {
		return intent.BatchTransaction{Refusal: newLoggedRefusal(convertError(err))}
	}
	return intent.BatchTransaction{Operations: transaction.Operations}
}

// refuseInOrder applies each refusal to its transaction, and to every later one that a refused one blocks. So
// the client can send the refused transactions again without reordering those of any tenant, host or token.
func refuseInOrder(transactions []intent.BatchTransaction, refusals []*client.Problem) {
	refusalsByKey := map[string]*client.Problem{}
	for index, refusal := range refusals {
		if refusal == nil && len(refusalsByKey) == 0 {
			continue
		}
		keys := client.ListOrderingKeys(transactions[index].Operations)
		for _, key := range keys.Awaited {
			refusal = cmp.Or(refusal, refusalsByKey[key])
		}
		if refusal == nil {
			continue
		}
		for _, key := range keys.Blocked {
			refusalsByKey[key] = refusal
		}
		transactions[index] = intent.BatchTransaction{Refusal: newLoggedRefusal(refusal)}
	}
}

// chargeRefusals bounds the rate at which a tenant adds refusals to the log, because no limit on transactions counts them.
func (s *server) chargeRefusals(r *request, transactions []intent.BatchTransaction) {
	refusalCount := 0
	for index := range transactions {
		if transactions[index].Refusal != nil {
			refusalCount++
		}
	}
	if r.isFromTenant() && refusalCount >= refusalsPerRequest {
		s.requestLimiter.Charge(r.actor.TenantID, s.getRequestRateLimit(r), refusalCount/refusalsPerRequest)
	}
}

// newLoggedRefusal is the inverse of convertError.
func newLoggedRefusal(problem *client.Problem) *intent.Error {
	refusal := &intent.Error{Code: problemCode(problem.Code), Message: problem.Detail, Field: problem.Field, OperationIndex: -1}
	if problem.OperationIndex != nil {
		refusal.OperationIndex = *problem.OperationIndex
	}
	return refusal
}

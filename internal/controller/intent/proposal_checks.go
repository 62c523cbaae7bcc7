package intent

import (
	"time"

	"norvale.example/fabric/client"
)

// The refusals in this file precede the proposal. They are no results of Apply, so they hold at every feature level.

// RFC 3339 can express only these times in UTC.
var (
	minExpiryTime = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)
	maxExpiryTime = time.Date(9999, time.December, 31, 23, 59, 59, 999_999_999, time.UTC)
)

func clampExpiryTime(expiryTime time.Time) time.Time {
	switch {
	case expiryTime.Before(minExpiryTime):
		return minExpiryTime
	case expiryTime.After(maxExpiryTime):
		return maxExpiryTime
	default:
		return expiryTime
	}
}

// NeedsProposalCheck reports whether CheckProposal may refuse operations.
func NeedsProposalCheck(operations []client.Operation) bool {
	for index := range operations {
		operation := &operations[index]
		if operation.Token != nil || operation.Host != "" || operation.Port != nil || operation.Type == client.OperationMigrationComplete {
			return true
		}
	}
	return false
}

// CheckProposal returns, by index, the refusals of consecutive transactions of an administrator.
func (s *State) CheckProposal(transactions ...[]client.Operation) (refusals map[int]*Error) {
	var fenceChanges map[string]bool // By host name.
	for transactionIndex, operations := range transactions {
		for index := range operations { // Only the final state of a transaction is installed.
			if operation := &operations[index]; operation.Type == client.OperationHostFence || operation.Type == client.OperationHostUnfence {
				setMapValue(&fenceChanges, operation.Name, operation.Type == client.OperationHostFence)
			}
		}
		for index := range operations {
			if refusal := s.checkProposedOperation(&operations[index], fenceChanges); refusal != nil {
				refusal.OperationIndex = index
				setMapValue(&refusals, transactionIndex, refusal)
				break
			}
		}
	}
	return refusals
}

func (s *State) checkProposedOperation(operation *client.Operation, fenceChanges map[string]bool) *Error {
	if token := operation.Token; token != nil && !token.ExpiresAt.Equal(clampExpiryTime(token.ExpiresAt)) {
		return newInvalidError("token.expires_at", token.ExpiresAt.Format(time.RFC3339), "a time in the years 0 to 9999 in UTC")
	}
	field, host := s.findDestinationHost(operation)
	if host == nil {
		return nil
	}
	isFenced, isChanged := fenceChanges[host.Name]
	if !isChanged {
		isFenced = host.Fenced
	}
	if !isFenced {
		return nil
	}
	if port := s.findNamedPort(operation); port != nil && port.HostID == host.ID {
		return nil
	}
	return newError(CodeStateConflict, field, "host %q is fenced, so other switches would drop the port's packets: unfence it first", host.Name)
}

// findDestinationHost returns the host to which operation binds a port, or nil, and the field that selects it.
func (s *State) findDestinationHost(operation *client.Operation) (field string, host *Host) {
	switch operation.Type {
	case client.OperationPortMove, client.OperationMigrationBegin:
		return "host", s.FindHost(operation.Host)
	case client.OperationPortCreate:
		if operation.Port != nil {
			return "port.host", s.FindHost(operation.Port.Host)
		}
	case client.OperationMigrationComplete:
		if port := s.findNamedPort(operation); port != nil && port.MigrationHostID != 0 {
			return "name", s.GetHostByID(port.MigrationHostID)
		}
	}
	return "", nil
}

func (s *State) findNamedPort(operation *client.Operation) *Port {
	if tenant, exists := s.tenantsByName.Get(operation.Tenant); exists {
		return getValue(&tenant.ports, operation.Name)
	}
	return nil
}

// HasStoredResult reports whether Apply would answer command from its idempotency key, without executing it.
func (s *State) HasStoredResult(command *Command) bool {
	actor, key := command.Actor, command.IdempotencyKey
	body, err := command.encodeBody()
	if err != nil || key == "" {
		return false
	}
	if !s.HasLevel(Level2) {
		_, exists := s.level1Keys.positions[hashKey(actor.TokenID, key)]
		return exists
	}
	bodyHash := hashBytes(body)
	first, _ := s.findFirstResult(actor, key, bodyHash)
	return first != nil || s.findLevel1Result(actor, key, bodyHash) != nil
}

package model

import "norvale.example/fabric/client"

// setTenantSuspension affects every network of t that has a port.
func (tx *transaction) setTenantSuspension(t *tenant, operation *client.Operation) {
	t.isSuspended = operation.Type == client.OperationTenantSuspend
	for _, port := range t.ports.listValues(Latest) {
		tx.setPortState(t, port, new(*port.GetState(Latest)))
	}
}

// IsActive reports whether p exists at version, and neither it nor its tenant is suspended.
func (p *Port) IsActive(version uint64) bool {
	state := p.GetState(version)
	return state != nil && !state.IsBlocked
}

package replica

import (
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/pki"
)

// GetAuthority returns the CA, at the step of the local state or a later one.
func (r *Replica) GetAuthority() *pki.Authority {
	var committed intent.AuthorityState
	r.ReadLocal(func(state *intent.State) { committed = state.GetAuthority() })
	if step, _ := r.config.Authority.GetStep(); step < committed.Number {
		if err := r.config.Authority.Advance(committed.Keys); err != nil {
			r.config.Logger.Error("cannot use the committed keys of the CA", "step", committed.Number, "error", err)
		}
	}
	return r.config.Authority
}

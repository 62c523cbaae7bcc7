package api

import (
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/history"
)

var versionParameter = parameter{"version", "integer", "Get the resources as they were at this version, from the history."}

// getPastPolicy follows beginResourceRead.
func (s *server) getPastPolicy(r *request) (policy client.Policy, err error) {
	version, err := r.getVersion(versionParameter)
	if err != nil {
		return policy, err
	}
	var rewind *intent.Rewind
	err = s.Replica.ReadHistory(func(state *intent.State) (_ func(history.Stored) error, err error) {
		rewind, err = state.NewRewind(r.actor, r.PathValue("tenant"), version)
		return func(stored history.Stored) error { return rewind.Load(r.Context(), stored) }, err
	})
	if rewind != nil {
		r.workCost += time.Duration(rewind.Work)
	}
	if err != nil {
		return policy, err
	}
	policy, err = rewind.FormatPolicy()
	policy.ClusterID = s.clusterID
	return policy, err
}

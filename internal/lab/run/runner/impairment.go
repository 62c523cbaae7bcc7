package runner

import (
	"context"
	"errors"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/impairment"
)

func (r *run) prepareImpairment(context.Context) (err error) {
	if !r.config.NeedsNamespace() {
		return nil
	}
	r.link, err = impairment.New(r.config.Impairment, cluster.FirstReplicaPort, cluster.LastReplicaPort)
	if err == nil {
		r.addCleanup(r.link.Close)
	}
	return err
}

// replayWithImpairment leaves the start-up and the final reads unimpaired.
func (r *run) replayWithImpairment(ctx context.Context) error {
	if r.link == nil {
		return r.replayWorkload(ctx)
	}
	if err := r.link.Enable(); err != nil {
		return err
	}
	return errors.Join(r.replayWorkload(ctx), r.link.Disable())
}

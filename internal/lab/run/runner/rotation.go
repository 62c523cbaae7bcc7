package runner

import (
	"context"
	"fmt"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

const rotationPollInterval = 250 * time.Millisecond

// rotateAuthority starts after a tenth of the traffic, and takes each step as soon as the controller accepts it. It abandons no host,
// and fails unless all nodes have acknowledged the last step soon after the traffic.
func (r *run) rotateAuthority(ctx context.Context, origin time.Duration) error {
	if !r.config.RotatesAuthority {
		return nil
	}
	duration, next := r.workload.Traffic.Duration.Duration(), r.cluster.NextAuthority
	ctx, cancel := context.WithTimeout(ctx, duration+r.config.scaleTimeout(changeTimeout))
	defer cancel()
	repeatUntilSuccess := func(description string, attempt func() error) error {
		for err := attempt(); err != nil; err = attempt() {
			if clock.Sleep(ctx, rotationPollInterval) != nil {
				return fmt.Errorf("the CA has not %s: %w", description, err)
			}
		}
		r.printProgress("the CA has %s, %.1f s into the replay", description, (clock.Now() - origin).Seconds())
		return nil
	}
	if err := clock.Sleep(ctx, duration/10); err != nil {
		return err
	}
	for _, step := range []client.AuthorityStep{
		{Phase: client.AuthorityPrepared, Certificate: string(next.CertificatePEM()), Key: string(next.KeyPEM())},
		{Phase: client.AuthorityReissued, ExpectedStep: 1},
		{Phase: client.AuthoritySteady, ExpectedStep: 2},
	} {
		start := clock.Now()
		if err := repeatUntilSuccess("entered the phase "+step.Phase, func() error {
			status, err := r.cluster.Client.AdvanceAuthority(ctx, step)
			if err == nil {
				commit := history.UnrecordedCommits{Interval: history.Interval{Start: start, End: clock.Now()}, Count: 1, HighestVersion: status.Version}
				r.writer.AddRecord(history.Record{UnrecordedCommits: &commit})
			}
			return err
		}); err != nil {
			return err
		}
	}
	return repeatUntilSuccess("been replaced on every node", func() error {
		status, err := r.cluster.Client.GetAuthority(ctx)
		if err == nil && len(status.PendingReplicas)+status.PendingHostCount > 0 {
			return fmt.Errorf("pending replicas %v, and hosts %v", status.PendingReplicas, status.PendingHosts)
		}
		return err
	})
}

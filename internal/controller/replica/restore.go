package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

const maxConcurrentQueries = 64

// GetRestoreReport returns, for every host, what reconciling its switch now would change.
func (r *Replica) GetRestoreReport(ctx context.Context) ([]client.HostImpact, error) {
	var hosts []*intent.Host
	err := r.Read(ctx, func(state *intent.State) error {
		hosts = slices.Collect(state.Hosts())
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(hosts, func(a, b *intent.Host) int { return cmp.Compare(a.Name, b.Name) })
	impacts := make([]client.HostImpact, len(hosts))
	var group errgroup.Group
	group.SetLimit(maxConcurrentQueries)
	for i, host := range hosts {
		group.Go(func() error {
			impacts[i] = r.fetchImpact(ctx, host)
			return ctx.Err()
		})
	}
	return impacts, group.Wait()
}

func (r *Replica) fetchImpact(ctx context.Context, host *intent.Host) client.HostImpact {
	difference, err := r.fetchDifference(ctx, host.ID)
	if err != nil {
		return client.HostImpact{Host: host.Name, Error: err.Error()}
	}
	return client.HostImpact{
		Host: host.Name, InstalledVersion: difference.InstalledVersion,
		AddedEntryCount: len(difference.Missing), RemovedEntryCount: len(difference.Unexpected),
		AddedRules: listRuleNames(difference.Missing), RemovedRules: listRuleNames(difference.Unexpected),
	}
}

func listRuleNames(entries []client.TableEntry) (names []string) {
	for _, entry := range entries {
		if rule, isRule := entry.Value.(flowtable.Rule); isRule {
			names = append(names, cmp.Or(entry.Network, fmt.Sprintf("network-%d", entry.NetworkID))+"/"+rule.Name)
		}
	}
	return names
}

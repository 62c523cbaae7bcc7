package changes

import (
	"context"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
)

// RecordOverloadDrops records the packets that each of switches has dropped from its full queues since its start.
func (driver *Driver) RecordOverloadDrops(ctx context.Context, switches []*cluster.Switch) error {
	ctx, cancel := driver.withTimeout(ctx, tableRetryTimeout)
	defer cancel()
	return readConcurrently(ctx, len(switches), func(ctx context.Context, index int) error {
		counters, err := driver.config.Cluster.Client.GetHostCounters(ctx, switches[index].Name)
		if count := counters.Drops["overload"]; count > 0 {
			driver.config.Writer.AddRecord(history.Record{OverloadDrops: &history.OverloadDrops{Host: switches[index].Index, DropCount: count}})
		}
		return err
	})
}

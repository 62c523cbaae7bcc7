package replica

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// tableCollectionInterval separates the rounds of a tableCollector that no request waits for.
const tableCollectionInterval = 500 * time.Millisecond

// A collectedTable is the result of the queries for one machine's table.
type collectedTable struct {
	// version and segments are those of the last answer. segments is nil if there was none.
	version  uint64
	segments segmentMap
	// stream is the host's stream before the last query, and err is that query's error.
	stream *enforcement.Stream
	err    error
}

type collectedTables = map[intent.Machine]collectedTable

// A tableCollector reads each switch's table while a restore is held, during which the tables do not change. So a
// report includes a switch that has since become silent, and a request that is canceled and repeated loses no query.
type tableCollector struct {
	replica  *Replica
	requests chan chan<- collectedTables
}

func (c *tableCollector) run(ctx context.Context) {
	var tables collectedTables
	timer := time.NewTimer(tableCollectionInterval)
	for {
		var result chan<- collectedTables
		select {
		case <-ctx.Done():
			return
		case result = <-c.requests:
		case <-timer.C:
		}
		var machines []namedMachine
		c.replica.ReadLocal(func(state *intent.State) {
			if !state.IsRestoreHeld() {
				tables = nil
			}
			if state.IsRestoreHeld() || result != nil {
				machines = listMachines(state)
			}
		})
		tables = c.collectTables(ctx, machines, tables)
		if result != nil {
			result <- tables
		}
		timer.Reset(tableCollectionInterval)
	}
}

// getTables returns the immutable result of a round that starts after the call.
func (c *tableCollector) getTables(ctx context.Context) (collectedTables, error) {
	result := make(chan collectedTables, 1)
	for requests := c.requests; ; requests = nil {
		select {
		case requests <- result:
		case tables := <-result:
			return tables, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *tableCollector) collectTables(ctx context.Context, machines []namedMachine, previous collectedTables) collectedTables {
	results := make([]collectedTable, len(machines))
	var group errgroup.Group
	group.SetLimit(maxConcurrentQueries)
	for i, machine := range machines {
		stream, _ := c.replica.tracker.GetStream(machine.HostID)
		if results[i] = previous[machine.Machine]; !results[i].isCurrent(machine, stream) {
			group.Go(func() error {
				results[i].stream, results[i].err = stream, c.fetchTable(ctx, machine, &results[i])
				return nil
			})
		}
	}
	_ = group.Wait() // Each error is in results.
	tables := make(collectedTables, len(machines))
	for i, machine := range machines {
		tables[machine.Machine] = results[i]
	}
	return tables
}

// isCurrent reports whether the machine has answered, and is not known to have left or changed its table since.
func (t *collectedTable) isCurrent(machine namedMachine, stream *enforcement.Stream) bool {
	if t.segments == nil || t.err != nil {
		return false
	}
	return machine.isUnregistered ||
		stream.IsConnected() && stream.ProcessId == t.stream.GetProcessId() && stream.HelloVersion == t.stream.GetHelloVersion()
}

// fetchTable changes table only if the machine answers.
func (c *tableCollector) fetchTable(ctx context.Context, machine namedMachine, table *collectedTable) error {
	var unregisteredAddress string
	if machine.isUnregistered {
		unregisteredAddress = machine.TunnelAddress.String()
	}
	var target []*flowtable.EntrySet
	c.replica.ReadLocal(func(*intent.State) { target = c.replica.compiler.ListSegments(machine.HostID) })
	version, segments, err := c.replica.fetchSegments(ctx, machine.HostID, unregisteredAddress, target)
	if err == nil {
		table.version, table.segments = version, segments
	}
	return err
}

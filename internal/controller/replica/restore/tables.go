package restore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
)

const (
	// tableCollectionInterval separates the rounds of a tableCollector that no request waits for.
	tableCollectionInterval = 500 * time.Millisecond
	maxConcurrentQueries    = 64
)

var errTableLost = errors.New("the switch has lost its table")

// A collectedTable is the result of the queries for one machine's table.
type collectedTable struct {
	// version and segments are those of the last answer that had a table. Without one, version is 0, and segments is nil until an answer.
	version     uint64
	segments    diagnostics.SegmentMap
	commitProof []byte // Of version.
	// stream is the host's stream before the last query, and err is that query's error.
	stream *enforcement.Stream
	err    error
}

type collectedTables = map[intent.Machine]collectedTable

// A tableCollector reads each switch's table while a restore is held, during which the tables do not change. So a
// report includes a switch that has since become silent, and a request that is canceled and repeated loses no query.
type tableCollector struct {
	replica  *replica.Replica
	switches *diagnostics.Client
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
		var isHeld bool
		if c.replica.ReadLocal(func(state *intent.State) { isHeld = state.IsRestoreHeld() }); !isHeld {
			tables = nil
		}
		if isHeld || result != nil {
			machines = listMachines(c.replica)
		}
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
		stream, _ := c.replica.Tracker().GetStream(machine.HostID)
		if results[i] = previous[machine.Machine]; !results[i].isCurrent(machine, stream) {
			group.Go(func() error {
				results[i].stream, results[i].err = stream, c.fetchTable(ctx, machine, &results[i], previous)
				return nil
			})
		}
	}
	_ = group.Wait() // Each error is in results.
	tables := make(collectedTables, len(machines))
	maps.Copy(tables, previous) // A machine that enrolls under a new id leaves the list, but its guests stay.
	for i, machine := range machines {
		tables[machine.Machine] = results[i]
	}
	return tables
}

// isCurrent reports whether the machine has answered, and has neither left nor changed its table since.
// No stream shows that for an unregistered machine.
func (t *collectedTable) isCurrent(machine namedMachine, stream *enforcement.Stream) bool {
	if t.segments == nil || t.err != nil {
		return false
	}
	return !machine.isUnregistered &&
		stream.IsConnected() && stream.ProcessId == t.stream.GetProcessId() && stream.HelloVersion == t.stream.GetHelloVersion()
}

// fetchTable changes table only if the machine answers. A switch without a table says nothing about its guests, so the
// latest table in previous from its tunnel address counts.
func (c *tableCollector) fetchTable(ctx context.Context, machine namedMachine, table *collectedTable, previous collectedTables) error {
	var unregisteredAddress string
	if machine.isUnregistered {
		unregisteredAddress = machine.TunnelAddress.String()
	}
	known := slices.Collect(maps.Values(table.segments))
	if len(known) == 0 {
		c.replica.ReadSegments(func(_ *intent.State, compiled *compiler.Compiler) { known = compiled.ListSegments(machine.HostID) })
	}
	response, segments, err := c.switches.FetchSegments(ctx, machine.HostID, unregisteredAddress, known)
	if err != nil {
		return err
	}
	if table.version, table.segments, table.commitProof = response.Version, segments, response.CommitProof; table.version != 0 {
		return nil
	}
	for other, collected := range previous {
		if other.TunnelAddress == machine.TunnelAddress && collected.version > table.version {
			table.version, table.segments, table.commitProof = collected.version, collected.segments, collected.commitProof
		}
	}
	if table.version != 0 || response.HasTapDevices {
		return errTableLost
	}
	return nil
}

package diagnostics

import (
	"context"
	"maps"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/intent"
)

// HostTables holds a switch's table, the table that the state assigns to it, and their difference.
type HostTables struct {
	Installed, Target SegmentMap
	Difference        client.HostDifference
}

func (c *Client) fetchTables(ctx context.Context, hostID uint64) (HostTables, error) {
	tables := c.ReadTarget(hostID)
	response, installed, err := c.FetchSegments(ctx, hostID, "", slices.Collect(maps.Values(tables.Target)))
	if err == nil {
		err = c.CompareInstalled(&tables, response.Version, installed)
	}
	return tables, err
}

// CompareInstalled completes the result of ReadTarget with the table that a switch has at version.
func (c *Client) CompareInstalled(tables *HostTables, version uint64, installed SegmentMap) (err error) {
	difference := &tables.Difference
	difference.InstalledVersion, tables.Installed = version, installed
	difference.Missing, err = c.ListEntriesNotIn(tables.Target, installed)
	if err == nil {
		difference.Unexpected, err = c.ListEntriesNotIn(installed, tables.Target)
	}
	return err
}

// ReadTarget returns tables without the installed one.
func (c *Client) ReadTarget(hostID uint64) HostTables {
	tables := HostTables{Target: SegmentMap{}}
	c.replica.ReadSegments(func(state *intent.State, compiled *compiler.Compiler) {
		tables.Difference.TargetVersion = state.Version()
		for _, segment := range compiled.ListSegments(hostID) {
			tables.Target[segment.NetworkID()] = segment
		}
	})
	return tables
}

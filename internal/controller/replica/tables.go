package replica

import (
	"context"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// hostTables holds a switch's table, the table that the state assigns to it, and their difference.
type hostTables struct {
	installed, target segmentMap
	difference        client.HostDifference
}

// fetchTables queries the machine at unregisteredAddress, or the host's own if that is empty.
func (r *Replica) fetchTables(ctx context.Context, hostID uint64, unregisteredAddress string) (tables hostTables, err error) {
	var segments []*flowtable.EntrySet
	difference := &tables.difference
	r.ReadLocal(func(state *intent.State) {
		difference.TargetVersion, segments = state.Version(), r.compiler.ListSegments(hostID)
	})
	difference.InstalledVersion, tables.installed, err = r.fetchSegments(ctx, hostID, unregisteredAddress, segments)
	if err != nil {
		return hostTables{}, err
	}
	tables.target = segmentMap{}
	for _, segment := range segments {
		tables.target[segment.NetworkID()] = segment
	}
	difference.Missing, err = r.listEntriesNotIn(tables.target, tables.installed)
	if err == nil {
		difference.Unexpected, err = r.listEntriesNotIn(tables.installed, tables.target)
	}
	return tables, err
}

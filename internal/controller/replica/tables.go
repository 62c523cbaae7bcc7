package replica

import (
	"context"
	"maps"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
)

// hostTables holds a switch's table, the table that the state assigns to it, and their difference.
type hostTables struct {
	origin            intent.TableOrigin // Of installed. Only a restore report sets it.
	installed, target segmentMap
	difference        client.HostDifference
}

func (r *Replica) fetchTables(ctx context.Context, hostID uint64) (hostTables, error) {
	tables := r.readTarget(hostID)
	response, installed, err := r.fetchSegments(ctx, hostID, "", slices.Collect(maps.Values(tables.target)))
	if err == nil {
		err = r.compareInstalled(&tables, response.Version, installed)
	}
	return tables, err
}

// readTarget returns tables without the installed one.
func (r *Replica) readTarget(hostID uint64) hostTables {
	tables := hostTables{target: segmentMap{}}
	r.ReadLocal(func(state *intent.State) {
		tables.difference.TargetVersion = state.Version()
		for _, segment := range r.compiler.ListSegments(hostID) {
			tables.target[segment.NetworkID()] = segment
		}
	})
	return tables
}

func (r *Replica) compareInstalled(tables *hostTables, version uint64, installed segmentMap) (err error) {
	difference := &tables.difference
	difference.InstalledVersion, tables.installed = version, installed
	difference.Missing, err = r.listEntriesNotIn(tables.target, installed)
	if err == nil {
		difference.Unexpected, err = r.listEntriesNotIn(installed, tables.target)
	}
	return err
}

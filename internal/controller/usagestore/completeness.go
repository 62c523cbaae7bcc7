package usagestore

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
	"norvale.example/fabric/internal/controller/pebbleguard"
)

// completeFileName is an empty file in the directory of a complete store, so it is lost together with the records. It is no
// key of the database, which a voter without records does not open.
const completeFileName = "COMPLETE"

// IsComplete reports whether the store has every record that a former store of its voter may have confirmed. It is false for a
// new store, and for a failed one.
func (s *Store) IsComplete() bool { return s.isComplete.Load() }

// MarkComplete syncs nothing: after a power loss, the voter only repeats its comparison.
func (s *Store) MarkComplete(ctx context.Context) error {
	return s.submitTask(ctx, task{run: func(*pebbleguard.Guard, *pebble.DB) error {
		files := s.config.FileSystem
		if err := files.MkdirAll(s.config.Directory, 0o755); err != nil {
			return err
		}
		file, err := files.Create(files.PathJoin(s.config.Directory, completeFileName), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = file.Close()
		}
		s.isComplete.Store(err == nil)
		return err
	}})
}

// inspectDirectory sets isComplete, and reports whether the directory has any other file.
func (s *Store) inspectDirectory() (hasDatabase bool, _ error) {
	names, err := s.config.FileSystem.List(s.config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	s.isComplete.Store(slices.Contains(names, completeFileName))
	return slices.ContainsFunc(names, func(name string) bool { return name != completeFileName }), nil
}

// lacksFloor reports whether any total of request has no floor. A floor is at least every total that was read before it.
func (c *cursor) lacksFloor(request *Request) bool {
	for _, ids := range request.Totals {
		var floor Bytes
		if c.readValue(newKey(prefixFloor, ids.TenantId, ids.PortId), floor[:]); floor == (Bytes{}) {
			return true
		}
	}
	return false
}

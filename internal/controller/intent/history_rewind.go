package intent

import (
	"context"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

const (
	// idFieldNumber is that of the id in the message of every kind.
	idFieldNumber protowire.Number = 1
	// workPerRewoundVersion covers the lookup of one fragment on disk.
	workPerRewoundVersion Work = 5000
)

// A Rewind reads the policy that a tenant had at an earlier version. It replaces each record that has changed since with the
// old value of its first change. It does not refer to its State, so it needs no lock.
type Rewind struct {
	actor   Actor
	version uint64
	fork    *State
	tenant  *tenantIndex
	tail    *history.Tail

	changes map[uint64]firstChange // By id.
	names   map[uint64]string
	// Work is that of Load.
	Work Work
}

type firstChange struct {
	version uint64
	section protowire.Number
	before  []byte // Empty if the change created the record.
}

// NewRewind authorizes the read of a tenant's policy at version.
func (s *State) NewRewind(actor Actor, tenantName string, version uint64) (*Rewind, error) {
	tenant, err := s.resolveTenant(actor, tenantName)
	if err != nil {
		return nil, err
	}
	if err := s.checkVersionExists(version); err != nil {
		return nil, err
	}
	if version < max(tenant.CreatedVersion, 1) {
		return nil, syntax.NewError(CodeNotFound, "version", "tenant %q did not exist at version %d: it was created in version %d",
			tenantName, version, tenant.CreatedVersion)
	}
	fork := s.ForkTenant(tenantName)
	return &Rewind{
		actor: actor, version: version, fork: fork, tenant: fork.tenantsByID[tenant.ID], tail: s.CaptureTenantHistoryTail(version, tenant.ID),
		changes: map[uint64]firstChange{}, names: map[uint64]string{},
	}, nil
}

// Load reads the tenant's changes since the version. It fails with CodeGone unless all are retained. stored may be nil.
func (r *Rewind) Load(ctx context.Context, stored history.Stored) error {
	if max(r.tenant.Version, r.tenant.NotifiedVersion) <= r.version {
		return nil
	}
	view := history.NewView(&r.tail.Operations, stored)
	if expired := view.FindExpiredVersion(history.Selection{TenantID: r.tenant.ID}, r.version); expired > r.version {
		return r.newGoneError("its history up to version %d has expired", expired)
	}
	var peeringVersions []uint64
	for fragment := range r.tail.IterateTenantFragments(stored, r.tenant.ID, r.version) {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := r.addFragment(fragment); err != nil {
			return err
		}
		if mayChangeForeignPeering(fragment) {
			peeringVersions = append(peeringVersions, fragment.Version)
		}
	}
	for _, version := range peeringVersions {
		fragments := (&VersionRead{version: version, filter: historyFilter{tenantID: r.tenant.ID}, tail: r.tail}).listFragments(stored, 0)
		if len(fragments) == 0 || !history.HasAllValues(fragments) {
			return r.newGoneError("the change of a peering in version %d has expired from the other tenant's history", version)
		}
		for _, fragment := range fragments {
			if err := r.addFragment(fragment); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayChangeForeignPeering reports whether the version may have changed a peering that is stored for the tenant of its side a.
func mayChangeForeignPeering(fragment *storedpb.StoredFragment) bool {
	var entry storedpb.HistoryEntry
	return fragment.FragmentCount > 1 && (entry.UnmarshalVT(fragment.Entry) != nil || slices.ContainsFunc(entry.Parts, func(part *storedpb.HistoryPart) bool {
		return part.OmittedCount > 0 || slices.ContainsFunc(part.Summaries, func(summary *storedpb.OperationSummary) bool {
			return mayChangePeering(apitypes.OperationSummary{Type: summary.Type})
		})
	}))
}

// addFragment takes only the peerings from the fragment of another tenant.
func (r *Rewind) addFragment(fragment *storedpb.StoredFragment) *Error {
	r.Work += workPerRewoundVersion + Work(len(fragment.Values))
	values := history.JoinValues([]*storedpb.StoredFragment{fragment})
	if values == nil || fragment.FragmentCount == 0 {
		return r.newGoneError("the values of version %d have expired", fragment.Version)
	}
	for _, part := range values.Parts {
		if part.AreChangesTruncated {
			return r.newGoneError("the values of version %d were too large to retain", fragment.Version)
		}
		for _, change := range part.Changes {
			section := protowire.Number(change.Kind)
			if part.TenantId != r.tenant.ID && section != peeringKind.getSectionNumber() {
				continue
			}
			id := max(record.FindNumber(change.Before, idFieldNumber), record.FindNumber(change.After, idFieldNumber))
			if first, exists := r.changes[id]; !exists || fragment.Version < first.version {
				r.changes[id] = firstChange{fragment.Version, section, change.Before}
			}
		}
	}
	for _, name := range values.Names {
		r.names[name.Id] = name.Name
	}
	return nil
}

func (r *Rewind) newGoneError(format string, version uint64) *Error {
	return syntax.NewError(CodeGone, "version", "the policy of tenant %q at version %d is not retained: "+format, r.tenant.Name, r.version, version)
}

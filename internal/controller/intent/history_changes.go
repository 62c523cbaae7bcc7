package intent

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// workPerValueByte covers decoding the stored values and encoding them as JSON.
const workPerValueByte Work = 40

// MaxChangePageSize bounds the stored values of the changes in one result of VersionRead.Format.
const MaxChangePageSize = 4 << 20

// A VersionRead reads the changes of one version. It does not refer to its State, so it needs no lock.
type VersionRead struct {
	actor   Actor
	version uint64
	filter  historyFilter
	tail    *history.Tail

	entry  apitypes.HistoryEntry
	values *storedpb.HistoryEntry
	// names resolves the ids in values. peerName, unless it is empty, also selects the peerings whose side b has that tenant.
	names    map[uint64]string
	peerName string
	// StoredSize is the number of bytes that Load has read.
	StoredSize int
}

// NewVersionRead authorizes the read of version. tenant is optional, and a tenant token always gets its own.
func (s *State) NewVersionRead(actor Actor, version uint64, tenant string) (*VersionRead, error) {
	filter, rejection := s.resolveHistoryFilter(actor, HistoryQuery{Tenant: tenant})
	if version == 0 {
		rejection = cmp.Or(rejection, newVersionNotFoundError(version))
	}
	if rejection = cmp.Or(rejection, s.checkVersionExists(version)); rejection != nil {
		return nil, rejection
	}
	tail := s.CaptureTenantHistoryTail(version-1, filter.tenantID)
	return &VersionRead{actor: actor, version: version, filter: filter, tail: tail, names: map[uint64]string{}}, nil
}

// Load reads the stored entry and values. For a tenant, a version outside its retained history does not exist. stored may be nil.
func (r *VersionRead) Load(stored history.Stored) error {
	fragments := r.listFragments(stored, r.filter.tenantID)
	var operations history.Record
	matches := false
	if len(fragments) > 0 {
		operations = history.JoinEntries(fragments)
		r.StoredSize = operations.StoredSize
		decoded := r.tail.Operations.DecodeRecord(operations)
		for _, part := range decoded.Parts {
			r.names[part.TenantId] = part.TenantName
		}
		r.entry, matches = formatHistoryEntry(r.version, decoded, r.actor, r.filter)
	}
	if !matches && !r.filter.selectsAll() {
		return newVersionNotFoundError(r.version)
	}
	// A peering is stored for the tenant of its side a.
	needsPeerings := !r.filter.selectsAll() && slices.ContainsFunc(r.entry.Operations, mayChangePeering) ||
		r.entry.OperationCount > len(r.entry.Operations)
	if needsPeerings && !r.filter.selectsAll() {
		fragments, r.peerName = r.listFragments(stored, 0), r.names[r.filter.tenantID]
	}
	if len(fragments) > 0 {
		r.StoredSize, r.values = history.JoinEntries(fragments).StoredSize, history.JoinValues(fragments)
	}
	if r.values == nil || (needsPeerings || r.filter.selectsAll()) && !history.HasAllValues(fragments) {
		return syntax.NewError(CodeGone, "", "the values of version %d have expired", r.version)
	}
	for _, name := range r.values.Names {
		r.names[name.Id] = name.Name
	}
	return nil
}

func mayChangePeering(summary apitypes.OperationSummary) bool {
	return strings.HasPrefix(summary.Type, peeringKind.name) || summary.Type == apitypes.OperationNetworkDelete
}

// listFragments omits markers.
func (r *VersionRead) listFragments(stored history.Stored, tenantID uint64) []*storedpb.StoredFragment {
	fragments := history.NewView(&r.tail.Operations, stored).ListStoredFragments(r.version, tenantID)
	if fragments == nil {
		fragments = r.tail.ListFragments(r.version, r.filter.tenantID)
	}
	return slices.DeleteFunc(fragments, func(fragment *storedpb.StoredFragment) bool {
		return fragment.FragmentCount == 0 || tenantID != 0 && history.GetOwnerTenantID(fragment.Owner) != tenantID
	})
}

// GetWork returns the work of Format. It requires Load.
func (r *VersionRead) GetWork() Work {
	return Work(min(r.StoredSize, MaxChangePageSize)) * workPerValueByte
}

// Format returns the changes that the actor may see, in the order of tenants and ids. It requires Load. findName is State.FindName.
// after is 0 or the Next of the previous page.
func (r *VersionRead) Format(after int, findName func(id uint64) string) (apitypes.Version, error) {
	result := apitypes.Version{HistoryEntry: r.entry, Changes: []apitypes.ResourceChange{}}
	names := storedNames{r.names, findName}
	index, size := 0, 0
	for _, part := range r.values.Parts {
		isSelected := r.filter.selectsAll() || part.TenantId == r.filter.tenantID
		if isSelected && part.AreChangesTruncated {
			return result, syntax.NewError(CodeGone, "", "the values of version %d were too large to retain", r.version)
		}
		for _, stored := range part.Changes {
			if !isSelected && (r.peerName == "" || stored.Kind != uint32(peeringKind.getSectionNumber())) {
				continue
			}
			if size >= MaxChangePageSize {
				result.Next = strconv.Itoa(index)
				return result, nil
			}
			if index++; index <= after {
				continue
			}
			size += len(stored.Before) + len(stored.After)
			change, err := r.formatChange(stored, names)
			if err != nil {
				return result, syntax.NewError(CodeGone, "", "the values of version %d are unreadable: %v", r.version, err)
			}
			if _, sideB, _ := strings.Cut(change.Name, " "); !isSelected && !strings.HasPrefix(sideB, r.peerName+"/") ||
				bytes.Equal(change.Before, change.After) || change.Kind == tokenKind.name && r.actor.Role != apitypes.RoleAdministrator {
				continue
			}
			if part.TenantId != 0 {
				change.Tenant = names.getName(part.TenantId)
			}
			result.Changes = append(result.Changes, change)
		}
	}
	return result, nil
}

func (r *VersionRead) formatChange(stored *storedpb.RecordChange, names storedNames) (change apitypes.ResourceChange, err error) {
	index := slices.IndexFunc(recordKinds, func(kind kindDescriptor) bool { return uint32(kind.getSectionNumber()) == stored.Kind })
	if index < 0 {
		return change, fmt.Errorf("unknown kind %d", stored.Kind)
	}
	kind := recordKinds[index]
	formatValue := func(encoded []byte) ([]byte, error) {
		value, err := kind.decodeValue(encoded)
		if value == nil || err != nil {
			return []byte("null"), err
		}
		kind.replaceVersion(value, pendingVersion, r.version)
		var resource any
		change.Name, resource = kind.formatStoredValue(names, r.actor, value)
		return json.Marshal(resource, json.Deterministic(true))
	}
	change.Kind = kind.getName()
	if change.Before, err = formatValue(stored.Before); err == nil {
		change.After, err = formatValue(stored.After)
	}
	return change, err
}

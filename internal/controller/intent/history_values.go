package intent

import (
	"cmp"
	"slices"

	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// maxValueSize bounds the old and new values that one version stores for one tenant.
const maxValueSize = 4 << 20

// A RecordChange is the net effect of one version on one record.
type RecordChange struct {
	Kind     string // Such as "port".
	TenantID uint64 // 0 for a resource of the provider. A peering belongs to the tenant that initiated it.
	// Before and After point to records such as a Port. Either is nil if the record did not exist.
	Before, After any
}

// encodeValues returns the transaction's entry in the history of values. It requires mergeWrites.
func (t *transaction) encodeValues() *storedpb.HistoryEntry {
	builder, buffer := &t.buffers.entry, t.buffers.values[:0]
	sizes := map[uint64]int{}
	for _, write := range t.writes {
		part := builder.GetPart(write.tenantID)
		part.DeletesTenant = write.tenantID != 0 && t.fork == nil && t.tenantsByID[write.tenantID] == nil
		if sizes[write.tenantID] > maxValueSize {
			part.AreChangesTruncated = true
			continue
		}
		before := write.kind.appendValue(buffer, write.previous, t.getMessageBuffers())
		write.kind.replaceVersion(write.next, t.version, pendingVersion)
		after := write.kind.appendValue(before[len(before):], write.next, t.getMessageBuffers())
		write.kind.replaceVersion(write.next, pendingVersion, t.version)
		buffer = after[len(after):]
		if size := len(before) + len(after); size > 0 {
			sizes[write.tenantID] += size
			change := builder.AddRecordChange(part)
			change.Kind, change.Before, change.After = uint32(write.kind.getSectionNumber()), before, after
		}
	}
	return builder.GetMessage()
}

// ListRecordChanges returns the old and new values of a tenant's records that version wrote, in id order. TenantID 0
// selects the provider's. The error has CodeGone if some values are not retained. The caller must authorize the
// read, and hide hosts from tenants.
func (s *State) ListRecordChanges(version, tenantID uint64) ([]RecordChange, error) {
	if err := s.checkVersionExists(version); err != nil {
		return nil, err
	}
	notRetained := syntax.NewError(CodeGone, "", "the values of version %d are not retained", version)
	var part *storedpb.HistoryPart
	if record, exists := s.valueHistory.FindRecord(version, tenantID); exists {
		part = history.FindPart(s.valueHistory.DecodeRecord(record), tenantID)
	}
	expiredVersion := s.valueHistory.GetTenantExpiredVersion(tenantID)
	if tenantID != 0 && s.tenantsByID[tenantID] == nil {
		expiredVersion = s.valueHistory.GetExpiredVersion()
	}
	if part.GetAreChangesTruncated() || (part == nil && version <= max(expiredVersion, s.getLastLevel1Version())) {
		return nil, notRetained
	}
	var changes []RecordChange
	for _, stored := range part.GetChanges() {
		index := slices.IndexFunc(recordKinds, func(kind kindDescriptor) bool { return uint32(kind.getSectionNumber()) == stored.Kind })
		if index < 0 {
			return nil, notRetained
		}
		before, beforeError := recordKinds[index].decodeValue(stored.Before)
		after, afterError := recordKinds[index].decodeValue(stored.After)
		if cmp.Or(beforeError, afterError) != nil {
			return nil, notRetained
		}
		recordKinds[index].replaceVersion(after, pendingVersion, version)
		changes = append(changes, RecordChange{recordKinds[index].getName(), tenantID, before, after})
	}
	return changes, nil
}

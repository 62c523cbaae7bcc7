package intent

import (
	"iter"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// A port's device name and default MAC derive from its id, and outlive the cluster in the definitions of VMs. So the counter
// starts at a random value. The range is above the ids of earlier releases, which started at 1, and below those of a restore.
const minRandomID, maxRandomID = 1 << 40, 1 << 48

// RandomizeIDs advances the id counter to a value that seed selects, unless it has already left the ids of earlier releases.
func (s *State) RandomizeIDs(seed uint64) {
	if s.metadata.LastID < minRandomID {
		s.metadata.LastID = minRandomID + seed%(maxRandomID-minRandomID)
		s.reservedIDs.Clear()
	}
}

// From Level2, a tenant may hold a range of the id counter. Its operations draw on that range first, so the ids of a
// prepared transaction do not depend on what other tenants commit before it. The ids of one tenant still ascend.

// A Reservation makes a tenant hold at least Count ids.
type Reservation struct {
	TenantID uint64 `json:"tenant_id"`
	Count    uint64 `json:"count"`
}

// An idRange holds the ids from first up to, but excluding, end.
type idRange struct{ first, end uint64 }

func (s *State) getReservedIDs(tenantID uint64) idRange {
	ids, _ := s.reservedIDs.Get(tenantID)
	return ids
}

func (s *State) setReservedIDs(tenantID uint64, ids idRange) {
	if ids.first < ids.end {
		s.reservedIDs.Set(tenantID, ids)
	} else {
		s.reservedIDs.Delete(tenantID)
	}
}

func (s *State) hasReservation(reservation *Reservation) bool {
	ids := s.getReservedIDs(reservation.TenantID)
	return ids.end-ids.first >= reservation.Count
}

// GetMissingReservation returns what must be committed before command can be prepared, or nil.
func (s *State) GetMissingReservation(command *Command) *Reservation {
	tenant := s.findOnlyTenant(command)
	if tenant == nil {
		return nil
	}
	reservation := &Reservation{TenantID: tenant.ID}
	for index := range command.Operations {
		if getDescriptor(&command.Operations[index]).effect == effectCreate {
			reservation.Count++
		}
	}
	if s.hasReservation(reservation) {
		return nil
	}
	return reservation
}

// reserveIDs reserves twice the count, so the ids that it discards are in proportion to those that were used.
func (s *State) reserveIDs(reservation *Reservation) {
	if s.tenantsByID[reservation.TenantID] == nil || s.hasReservation(reservation) {
		return
	}
	first := s.metadata.LastID + 1
	s.metadata.LastID += 2 * min(reservation.Count, MaxOperationCount)
	s.setReservedIDs(reservation.TenantID, idRange{first, s.metadata.LastID + 1})
}

func (t *transaction) allocateID() uint64 {
	if t.tenant != nil {
		if ids, isReserved := t.reservedIDs.Get(t.tenant.ID); isReserved {
			if _, isLogged := t.previousReservedIDs[t.tenant.ID]; !isLogged {
				collection.SetMapValue(&t.previousReservedIDs, t.tenant.ID, ids)
			}
			t.setReservedIDs(t.tenant.ID, idRange{ids.first + 1, ids.end})
			return ids.first
		}
	}
	t.metadata.LastID++
	return t.metadata.LastID
}

func captureReservedIDs(s *State) iter.Seq[*storedpb.ReservedIds] {
	ranges := s.reservedIDs.Copy()
	return func(yield func(*storedpb.ReservedIds) bool) {
		ranges.Scan(func(tenantID uint64, ids idRange) bool {
			return yield(&storedpb.ReservedIds{TenantId: tenantID, First: ids.first, End: ids.end})
		})
	}
}

func loadReservedIDs(s *State, m *storedpb.ReservedIds) error {
	s.setReservedIDs(m.TenantId, idRange{m.First, m.End})
	return nil
}

package services

import "sync"

const (
	// While the switch has more than scarceSocketCount sockets for guests, each port of a tenant that exceeds its share may have
	// only minSocketCount for each purpose.
	scarceSocketCount, minSocketCount = 4096, 2
	// The tenants that have sockets share sharedSocketCount equally.
	sharedSocketCount = scarceSocketCount / 2
)

// socketCounts counts the connections and the forwarded queries of all clients. It is safe for concurrent use.
type socketCounts struct {
	mutex      sync.Mutex
	totalCount int
	// byTenantID has no zero value.
	byTenantID map[uint64]int
}

func (s *socketCounts) addSockets(owner *client, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.totalCount += count
	if s.byTenantID[owner.tenantID] += count; s.byTenantID[owner.tenantID] == 0 {
		delete(s.byTenantID, owner.tenantID)
	}
}

// getLimit returns the number of sockets that owner may have for a purpose whose usual limit is maxCount.
func (s *socketCounts) getLimit(owner *client, maxCount int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.totalCount > scarceSocketCount && s.byTenantID[owner.tenantID] >= sharedSocketCount/len(s.byTenantID) {
		return minSocketCount
	}
	return maxCount
}

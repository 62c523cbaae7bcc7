package updatelog

import "norvale.example/fabric/internal/wire/flowtable"

// A Store holds the latest log of each network, by id. It is not safe for concurrent use.
type Store map[uint64]*Log

// GetLog returns the log that ends with segment, which must be its network's latest.
func (s Store) GetLog(segment *flowtable.EntrySet) *Log {
	log := s[segment.NetworkID()]
	if log == nil {
		log = New(segment)
		s[segment.NetworkID()] = log
	}
	return log
}

// AppendChange returns the log that ends with change.Current. Its cost is that of copying change.Update.
func (s Store) AppendChange(change *NetworkChange) *Log {
	log := s.GetLog(change.Previous)
	if len(change.Update.Encoded) > 0 {
		log = log.appendUpdate(change.Update.Encoded, change.Current)
		s[change.NetworkID] = log
	}
	if isDeleted := change.Current.Len() == 0; isDeleted {
		delete(s, change.NetworkID)
	}
	return log
}

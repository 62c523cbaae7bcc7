package intent

// HasPortOnHost reports whether any port is bound to the host, in constant time.
func (s *State) HasPortOnHost(hostID uint64) bool { return len(s.spans.networksByHost[hostID]) > 0 }

package intent

// NamePorts returns the name of each of portIDs, or "" if the tenant has no such port.
func (s *State) NamePorts(tenantID uint64, portIDs []uint64) []string {
	names, tenant := make([]string, len(portIDs)), s.tenantsByID[tenantID]
	if tenant == nil {
		return names
	}
	for _, network := range tenant.networks.Scan {
		for index, portID := range portIDs {
			if names[index] != "" {
				continue
			}
			if port := s.FindPort(network.ID, portID); port != nil {
				names[index] = port.Name
			}
		}
	}
	return names
}

package intent

func (s *State) listVersionRequirements(viewer Actor, version uint64) ([]Requirement, error) {
	scope, _, err := s.ResolveVersionScope(viewer, version, nil)
	return s.ListRequirements(scope), err
}

func (s *State) listTenantRequirements(actor Actor, tenantName string) ([]Requirement, error) {
	scope, _, err := s.ResolveTenantScope(actor, tenantName, s.Version())
	return s.ListRequirements(scope), err
}

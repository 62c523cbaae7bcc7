package policyfile

import (
	"cmp"
	"io"
)

// A Set accumulates the policies of several files.
type Set struct {
	// GetDefaultTenant returns the tenant of a document that names none.
	GetDefaultTenant func() (string, error)
	// Policies is in the order in which the tenants first appear.
	Policies         []*Policy
	policiesByTenant map[string]*Policy
}

// AddFile adds every document in content to the set. fileName appears in errors.
func (s *Set) AddFile(fileName string, content io.Reader) error {
	text, err := ReadText(fileName, content)
	if err != nil {
		return err
	}
	roots, err := parseDocuments(fileName, text)
	if err != nil {
		return err
	}
	for _, root := range roots {
		if err := s.addDocument(source{file: fileName, node: root}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Set) addDocument(document source) (err error) {
	var fields Document
	if err := document.decodeMapping(&fields); err != nil {
		return err
	}
	if version := cmp.Or(fields.FormatVersion, FormatVersion); version != FormatVersion {
		return document.newError("format_version", "unsupported value %d, expected %d", version, FormatVersion)
	}
	if fields.Tenant == "" {
		fields.Tenant, err = s.GetDefaultTenant()
		if err != nil {
			return document.newError("tenant", "the field is absent and %w", err)
		}
	}
	policy := s.findOrAddPolicy(fields.Tenant, document)
	if expected := fields.ExpectedVersion; expected != nil {
		if policy.expectedVersion != nil && *policy.expectedVersion != *expected {
			return document.newError("expected_version", "%d differs from %d in %s", *expected, *policy.expectedVersion, policy.source.file)
		}
		policy.expectedVersion, policy.source, policy.origin = expected, document, cmp.Or(fields.Origin, policy.origin)
	}
	for _, kind := range kinds {
		if err := kind.decodeSection(policy, document); err != nil {
			return err
		}
	}
	return nil
}

func (s *Set) findOrAddPolicy(tenant string, document source) *Policy {
	if policy := s.policiesByTenant[tenant]; policy != nil {
		return policy
	}
	if s.policiesByTenant == nil {
		s.policiesByTenant = map[string]*Policy{}
	}
	policy := &Policy{Tenant: tenant, source: document, sections: map[string]any{}}
	s.Policies = append(s.Policies, policy)
	s.policiesByTenant[tenant] = policy
	return policy
}

// Package policyfile reads and writes declarative YAML and JSON policies, and plans the transaction that
// makes tenants equal to them. It checks the structure of a file. The controller validates the values, and
// Plan.LocateError maps its errors back to a file, line and field.
//
// Each resource kind has one descriptor, in its own file. The fields of a kind are those of its API type.
package policyfile

import (
	"cmp"
	"fmt"
	"strings"

	"go.yaml.in/yaml/v3"
)

// FormatVersion is the only supported value of the optional field format_version.
const FormatVersion = 1

// A Policy is the union of all documents that describe one tenant.
type Policy struct {
	Tenant          string
	expectedVersion *uint64
	origin          string // Of a document with expected_version.
	source          source // The document with expected_version, or else the first document.
	// sections holds a *section for each list that some document declares, even if the list is empty.
	sections map[string]any
}

// A section holds the listed resources of one kind.
type section[Resource any] struct {
	items []item[Resource]
	// indexesByName is nil if no document declares the list.
	indexesByName map[string]int
}

type item[Resource any] struct {
	name     string
	resource Resource
	source   source
}

// getSection returns an empty section if policy is nil or does not declare the list.
func getSection[Resource any](policy *Policy) *section[Resource] {
	if policy != nil {
		if declared, exists := policy.sections[findListField[Resource]().name]; exists {
			return declared.(*section[Resource])
		}
	}
	return &section[Resource]{}
}

// findItem returns nil if the section does not list name.
func (s *section[Resource]) findItem(name string) *item[Resource] {
	if index, isListed := s.indexesByName[name]; isListed {
		return &s.items[index]
	}
	return nil
}

// isOmitted reports whether the list is declared without name, so that pruning deletes that resource.
func (s *section[Resource]) isOmitted(name string) bool {
	return s.indexesByName != nil && s.findItem(name) == nil
}

// A source is the position of one mapping in a file.
type source struct {
	file   string
	node   *yaml.Node
	path   string  // Such as "rules[3]". Empty for a document.
	fields []field // Set by decodeMapping.
}

// newError returns an error of the form "file:line: path.field: message". fieldName may be empty.
func (s *source) newError(fieldName, format string, arguments ...any) error {
	line := cmp.Or(s.findField(fieldName), s.node).Line
	path := cmp.Or(strings.Trim(s.path+"."+fieldName, "."), "document")
	if line == 0 { // The resource is not from a file.
		return fmt.Errorf("%s: %s: %w", s.file, path, fmt.Errorf(format, arguments...))
	}
	return fmt.Errorf("%s:%d: %s: %w", s.file, line, path, fmt.Errorf(format, arguments...))
}

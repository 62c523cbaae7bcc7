package policyfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"norvale.example/fabric/client"
)

// maxFileSize is the largest policy file in bytes.
const maxFileSize = 32 << 20

// A Set accumulates the policies of several files, in the order in which their tenants first appear.
type Set struct {
	// GetDefaultTenant returns the tenant of a document that names none.
	GetDefaultTenant func() (string, error)
	Policies         []*Policy
}

// documentFields is the top level of a document. AddFile decodes the lists itself to keep their positions.
type documentFields struct {
	Header
	Networks *yaml.Node `json:"networks,omitzero"`
	Ports    *yaml.Node `json:"ports,omitzero"`
	Rules    *yaml.Node `json:"rules,omitzero"`
	Peerings *yaml.Node `json:"peerings,omitzero"`
}

// AddFile adds every document in content to the set. fileName appears in errors.
func (s *Set) AddFile(fileName string, content io.Reader) error {
	data, err := io.ReadAll(io.LimitReader(content, maxFileSize+1))
	if err != nil {
		return err
	}
	if len(data) > maxFileSize {
		return fmt.Errorf("%s: the file exceeds the limit of %d bytes", fileName, maxFileSize)
	}
	// Concatenated files have a byte order mark at the start of each document.
	decoder := yaml.NewDecoder(bytes.NewReader(convertJSONStream(bytes.ReplaceAll(data, []byte("\ufeff"), nil))))
	for documentCount := 0; ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && documentCount == 0:
			return fmt.Errorf("%s: the file has no document", fileName)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return newSyntaxError(fileName, err)
		case !isNull(document.Content[0]):
			documentCount++
			if err := s.addDocument(fileName, document.Content[0]); err != nil {
				return err
			}
		}
	}
}

// convertJSONStream rewrites the two forms of JSON that are not YAML: concatenated values and the escape
// sequence "\/". It keeps line numbers, and returns all other input unchanged.
func convertJSONStream(data []byte) []byte {
	unescaper := strings.NewReplacer(`\\`, `\\`, `\/`, `/`)
	decoder := json.NewDecoder(bytes.NewReader(data))
	var converted []byte
	for {
		start := int(decoder.InputOffset())
		var value json.RawMessage
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			return converted
		} else if err != nil {
			return data
		}
		whitespace := data[start : int(decoder.InputOffset())-len(value)]
		converted = fmt.Append(converted, strings.Repeat("\n", bytes.Count(whitespace, []byte("\n"))), "--- ", unescaper.Replace(string(value)))
	}
}

// newSyntaxError rewrites the parser's "yaml: line 3: message" as "file:3: message".
func newSyntaxError(fileName string, err error) error {
	message := strings.TrimPrefix(err.Error(), "yaml: ")
	if typeError, ok := errors.AsType[*yaml.TypeError](err); ok {
		message = typeError.Errors[0]
	}
	if lineAndMessage, hasLine := strings.CutPrefix(message, "line "); hasLine {
		return fmt.Errorf("%s:%s", fileName, lineAndMessage)
	}
	return fmt.Errorf("%s: %s", fileName, message)
}

func (s *Set) addDocument(fileName string, node *yaml.Node) error {
	var fields documentFields
	document, err := decodeMapping(fileName, "", node, &fields)
	if err != nil {
		return err
	}
	if version := cmp.Or(fields.FormatVersion, FormatVersion); version != FormatVersion {
		return document.newError("format_version", "unsupported value %d, expected %d", version, FormatVersion)
	}
	if fields.Tenant == "" {
		if fields.Tenant, err = s.GetDefaultTenant(); err != nil {
			return document.newError("tenant", "the field is absent and %w", err)
		}
	}
	policy := s.findOrAddPolicy(fields.Tenant, document)
	if expected := fields.ExpectedVersion; expected != nil {
		if policy.expectedVersion != nil && *policy.expectedVersion != *expected {
			return document.newError("expected_version", "%d differs from %d in %s", *expected, *policy.expectedVersion, policy.source.file)
		}
		policy.expectedVersion, policy.source = expected, document
	}
	return cmp.Or(
		policy.networks.addItems(document, "networks", fields.Networks, normalizeNetwork),
		policy.ports.addItems(document, "ports", fields.Ports, normalizePort),
		policy.rules.addItems(document, "rules", fields.Rules, normalizeRule),
		policy.peerings.addItems(document, "peerings", fields.Peerings, func(peering *client.Peering) string {
			return normalizePeering(policy.Tenant, peering)
		}),
	)
}

func (s *Set) findOrAddPolicy(tenant string, document source) *Policy {
	if index := slices.IndexFunc(s.Policies, func(policy *Policy) bool { return policy.Tenant == tenant }); index >= 0 {
		return s.Policies[index]
	}
	policy := &Policy{Tenant: tenant, source: document}
	s.Policies = append(s.Policies, policy)
	return policy
}

// addItems decodes list, which is the field listName of document and may be nil.
func (s *section[Resource]) addItems(document source, listName string, list *yaml.Node, normalize func(*Resource) string) error {
	if list == nil {
		return nil
	}
	if list.Kind != yaml.SequenceNode {
		return document.newError(listName, "expected a list")
	}
	if !s.isDeclared {
		s.isDeclared, s.sources = true, make(map[string]source, len(list.Content))
	}
	s.items = slices.Grow(s.items, len(list.Content))
	for index, node := range list.Content {
		var resource Resource
		itemSource, err := decodeMapping(document.file, fmt.Sprintf("%s[%d]", listName, index), node, &resource)
		if err != nil {
			return err
		}
		name := normalize(&resource)
		if first, exists := s.sources[name]; exists {
			return itemSource.newError("", "%q is already defined at %s:%d", name, first.file, first.line)
		}
		s.sources[name] = itemSource
		s.items = append(s.items, item[Resource]{name, resource, itemSource})
	}
	return nil
}

package policyfile

import (
	"encoding/json"
	"io"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"norvale.example/fabric/client"
)

// A Header holds the scalar fields of a document.
type Header struct {
	FormatVersion   int     `json:"format_version,omitzero"`
	Tenant          string  `json:"tenant,omitzero"`
	ExpectedVersion *uint64 `json:"expected_version,omitzero"`
}

// A Document is an exported policy. Its JSON encoding is a policy file.
type Document struct {
	Header
	Networks []client.Network `json:"networks"`
	Ports    []client.Port    `json:"ports"`
	Rules    []client.Rule    `json:"rules"`
	Peerings []client.Peering `json:"peerings"`
}

// Export returns the document that describes current. Applying it changes nothing.
func Export(current client.Policy) Document {
	tenant := current.Tenant.Name
	peerings := slices.DeleteFunc(slices.Clone(current.Peerings), func(peering client.Peering) bool {
		return isIncomingRequest(tenant, peering)
	})
	return Document{
		Header:   Header{FormatVersion, tenant, &current.Tenant.Version},
		Networks: normalizeResources(current.Networks, normalizeNetwork),
		Ports:    normalizeResources(current.Ports, normalizePort),
		Rules:    normalizeResources(current.Rules, normalizeRule),
		Peerings: normalizeResources(peerings, func(peering *client.Peering) string { return normalizePeering(tenant, peering) }),
	}
}

func normalizeResources[Resource any](resources []Resource, normalize func(*Resource) string) []Resource {
	normalized := append([]Resource{}, resources...)
	for index := range normalized {
		normalize(&normalized[index])
	}
	return normalized
}

// WriteYAML writes the document in block style, with the field names and order of its JSON encoding.
func (d Document) WriteYAML(writer io.Writer) error {
	data, err := json.Marshal(d)
	if err != nil {
		return err
	}
	var root yaml.Node
	if err := yaml.Unmarshal(data, &root); err != nil {
		return err
	}
	setBlockStyle(&root)
	encoder := yaml.NewEncoder(writer)
	encoder.SetIndent(2)
	if err := encoder.Encode(&root); err != nil {
		return err
	}
	return encoder.Close()
}

// setBlockStyle keeps lists of scalars on one line. It keeps the quotes of a MAC address, which YAML 1.1
// parsers would read as a base-60 number.
func setBlockStyle(node *yaml.Node) {
	isScalarList := node.Kind == yaml.SequenceNode && len(node.Content) > 0 && node.Content[0].Kind == yaml.ScalarNode
	if !isScalarList && !strings.Contains(node.Value, ":") {
		node.Style = 0
	}
	for _, child := range node.Content {
		setBlockStyle(child)
	}
}

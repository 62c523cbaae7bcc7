package policyfile

import (
	"bufio"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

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

// WriteYAML writes the document with the field names and order of its JSON encoding. It does not use the YAML
// library's encoder, which is too slow for thousands of rules (journal/policy-files.md).
func (d Document) WriteYAML(destination io.Writer) error {
	writer := bufio.NewWriter(destination)
	writeMapping(writer, reflect.ValueOf(d.Header), "", "")
	writeSection(writer, "networks", d.Networks)
	writeSection(writer, "ports", d.Ports)
	writeSection(writer, "rules", d.Rules)
	writeSection(writer, "peerings", d.Peerings)
	return writer.Flush()
}

func writeSection[Resource any](writer io.Writer, name string, resources []Resource) {
	if len(resources) == 0 {
		fmt.Fprintf(writer, "%s: []\n", name)
		return
	}
	fmt.Fprintf(writer, "%s:\n", name)
	for _, resource := range resources {
		writeMapping(writer, reflect.ValueOf(resource), "  - ", "    ")
	}
}

func writeMapping(writer io.Writer, structValue reflect.Value, firstPrefix, indentation string) {
	prefix := firstPrefix
	for _, known := range schemas[structValue.Type()] {
		if text := formatField(structValue.FieldByIndex(known.index)); text != "" {
			fmt.Fprintf(writer, "%s%s: %s\n", prefix, known.name, text)
			prefix = indentation
		}
	}
}

// formatField returns a field's value in YAML flow style, or "" if the field is absent.
func formatField(value reflect.Value) string {
	switch {
	case value.IsZero() || (value.Kind() == reflect.Slice && value.Len() == 0):
		return ""
	case value.Kind() == reflect.String:
		return quoteIfAmbiguous(value.String())
	case value.Kind() != reflect.Slice:
		return fmt.Sprint(reflect.Indirect(value))
	}
	elements := make([]string, value.Len())
	for index := range elements {
		elements[index] = formatField(value.Index(index))
	}
	return "[" + strings.Join(elements, ", ") + "]"
}

var (
	identifierOrAddress = regexp.MustCompile(`^([A-Za-z][\w.-]*|\d+\.\d+\.\d+\.[\d/]+)$`)
	yamlKeywords        = []string{"null", "true", "false", "yes", "no", "y", "n", "on", "off"}
)

// quoteIfAmbiguous quotes text unless it is certain to be read as a string. Go's escape sequences are valid in YAML.
func quoteIfAmbiguous(text string) string {
	if identifierOrAddress.MatchString(text) && !slices.Contains(yamlKeywords, strings.ToLower(text)) {
		return text
	}
	return strconv.Quote(text)
}

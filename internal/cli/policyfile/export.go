package policyfile

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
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
	// Origin is the result of hashOrigin for the exported tenant.
	Origin string `json:"origin,omitzero"`
}

// hashOrigin returns a value that no longer matches once an export is renamed or applied to another cluster. It returns "" for a
// cluster of release 0.3.0, which reports no id.
func hashOrigin(clusterID, tenant string) string {
	if clusterID == "" {
		return ""
	}
	hash := sha256.Sum256([]byte(clusterID + "/" + tenant))
	return "sha256-" + hex.EncodeToString(hash[:8])
}

// Export returns the document that describes current. Applying it changes nothing.
func Export(current client.Policy) Document {
	document := convertPolicy(current, NewNetworkNames(current.Tenant.Name, current.Networks, current.Peerings))
	clearReadOnlyFields(reflect.ValueOf(&document).Elem())
	for index := range document.Peerings { // A renamed export must name its own networks.
		peering, prefix := &document.Peerings[index], document.Tenant+"/"
		peering.A, peering.B = strings.TrimPrefix(peering.A, prefix), strings.TrimPrefix(peering.B, prefix)
	}
	for index := range document.Rules {
		if network, isOwn := strings.CutPrefix(document.Rules[index].RemoteNetwork, document.Tenant+"/"); isOwn {
			document.Rules[index].RemoteNetwork = ownNetworkPrefix + network
		}
	}
	return document
}

// convertPolicy returns the normalized resources of current, with their ids and versions.
func convertPolicy(current client.Policy, names *NetworkNames) Document {
	document := Document{
		Header: Header{FormatVersion, names.tenant, &current.Tenant.Version, hashOrigin(current.ClusterID, names.tenant)},
		Rules:  make([]Rule, len(current.Rules)),
		Peerings: slices.DeleteFunc(slices.Clone(current.Peerings), func(peering client.Peering) bool {
			return isIncomingRequest(names.tenant, peering)
		}),
	}
	for field, list := range reflect.ValueOf(&document).Elem().Fields() { // The other lists have the types of the API.
		if field.Type.Kind() == reflect.Slice && field.Name != "Rules" && field.Name != "Peerings" {
			list.Set(reflect.ValueOf(current).FieldByName(field.Name))
		}
	}
	for index, rule := range current.Rules {
		document.Rules[index] = Rule{rule, names.FormatRemoteNetwork(rule)}
	}
	for _, kind := range kinds {
		kind.normalizeList(&document)
	}
	return document
}

func clearReadOnlyFields(structValue reflect.Value) {
	for _, known := range schemas[structValue.Type()] {
		if known.isReadOnly {
			structValue.FieldByIndex(known.index).SetZero()
		} else if known.isResourceList() {
			for _, resource := range structValue.FieldByIndex(known.index).Seq2() {
				clearReadOnlyFields(resource)
			}
		}
	}
}

// WriteYAML writes the document with the field names and order of its JSON encoding. It does not use the YAML
// library's encoder, which is too slow for thousands of rules (journal/policy-files.md).
func (d Document) WriteYAML(destination io.Writer) error {
	writer := bufio.NewWriter(destination)
	writeMapping(writer, reflect.ValueOf(d), "", "")
	return writer.Flush()
}

func writeList(writer io.Writer, name string, resources reflect.Value) {
	if resources.Len() == 0 {
		fmt.Fprintf(writer, "%s: []\n", name)
		return
	}
	fmt.Fprintf(writer, "%s:\n", name)
	for _, resource := range resources.Seq2() {
		writeMapping(writer, resource, "  - ", "    ")
	}
}

func writeMapping(writer io.Writer, structValue reflect.Value, firstPrefix, indentation string) {
	prefix := firstPrefix
	for _, known := range schemas[structValue.Type()] {
		value := structValue.FieldByIndex(known.index)
		if known.isResourceList() || known.isRequired && value.Kind() == reflect.Slice && value.Len() == 0 {
			writeList(writer, prefix+known.name, value)
		} else if text := formatField(value); text != "" {
			fmt.Fprintf(writer, "%s%s: %s\n", prefix, known.name, text)
			prefix = indentation
		}
	}
}

// formatField returns a field's value in YAML flow style, or "" if the field is absent.
func formatField(value reflect.Value) string {
	if value.IsZero() || (value.Kind() == reflect.Slice || value.Kind() == reflect.Map) && value.Len() == 0 {
		return ""
	}
	value = reflect.Indirect(value)
	var elements []string
	switch value.Kind() {
	case reflect.String:
		return quoteIfAmbiguous(value.String())
	case reflect.Slice:
		for index := range value.Len() {
			elements = append(elements, formatField(value.Index(index)))
		}
		return "[" + strings.Join(elements, ", ") + "]"
	case reflect.Map:
		texts := value.Interface().(map[string]string)
		for _, key := range slices.Sorted(maps.Keys(texts)) {
			elements = append(elements, quoteIfAmbiguous(key)+": "+quoteIfAmbiguous(texts[key]))
		}
		return "{" + strings.Join(elements, ", ") + "}"
	case reflect.Struct:
		for _, known := range schemas[value.Type()] {
			if text := formatField(value.FieldByIndex(known.index)); text != "" {
				elements = append(elements, known.name+": "+text)
			}
		}
		return "{" + strings.Join(elements, ", ") + "}"
	default:
		return fmt.Sprint(value)
	}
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

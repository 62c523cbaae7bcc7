package policyfile

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"norvale.example/fabric/client"
)

// The schema of a file is the JSON schema of the API types. The YAML library reads neither their tags nor
// reports the field of an error, so this file maps nodes to struct fields.

type field struct {
	name string
	node *yaml.Node
}

func (s source) findField(name string) *yaml.Node {
	if index := slices.IndexFunc(s.fields, func(f field) bool { return f.name == name }); index >= 0 {
		return s.fields[index].node
	}
	return nil
}

type schemaField struct {
	name       string
	index      []int
	isRequired bool
}

func (f schemaField) String() string { return f.name }

var schemas = buildSchemas(Header{}, documentFields{}, client.Network{}, client.Port{}, client.Rule{}, client.Peering{})

func buildSchemas(structs ...any) map[reflect.Type][]schemaField {
	result := map[reflect.Type][]schemaField{}
	for _, value := range structs {
		structType := reflect.TypeOf(value)
		for _, structField := range reflect.VisibleFields(structType) {
			if name, _, isOptional := strings.Cut(structField.Tag.Get("json"), ","); name != "" {
				result[structType] = append(result[structType], schemaField{name, structField.Index, !isOptional})
			}
		}
	}
	return result
}

func resolveAlias(node *yaml.Node) *yaml.Node { return cmp.Or(node.Alias, node) }

func isNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.ShortTag() == "!!null" }

// listFields returns the fields of a mapping in file order.
func listFields(mapping *yaml.Node) ([]field, error) {
	fields := make([]field, 0, len(mapping.Content)/2)
	for pair := range slices.Chunk(mapping.Content, 2) {
		if pair[0].Tag == "!!merge" {
			return listMergedFields(mapping)
		}
		fields = append(fields, field{resolveAlias(pair[0]).Value, pair[1]})
	}
	return fields, nil
}

// listMergedFields lets the library resolve merge keys, at the cost of copying every node.
func listMergedFields(mapping *yaml.Node) (fields []field, err error) {
	var nodes map[string]yaml.Node
	err = mapping.Decode(&nodes)
	for name, node := range nodes {
		fields = append(fields, field{name, &node})
	}
	slices.SortFunc(fields, func(a, b field) int { return cmp.Or(a.node.Line-b.node.Line, a.node.Column-b.node.Column) })
	return fields, err
}

// decodeMapping stores a mapping in the struct that target points to. An unknown field is an error,
// because ignoring a misspelled match field would widen a rule.
func decodeMapping(fileName, path string, node *yaml.Node, target any) (source, error) {
	mapping := source{file: fileName, line: node.Line, path: path}
	if resolveAlias(node).Kind != yaml.MappingNode {
		return mapping, mapping.newError("", "expected a mapping of field names to values")
	}
	var err error
	if mapping.fields, err = listFields(resolveAlias(node)); err != nil {
		return mapping, newSyntaxError(fileName, err)
	}
	structValue := reflect.ValueOf(target).Elem()
	schema := schemas[structValue.Type()]
	for _, present := range mapping.fields {
		index := slices.IndexFunc(schema, func(known schemaField) bool { return known.name == present.name })
		if index < 0 {
			return mapping, mapping.newError(present.name, "unknown field, expected one of %v", schema)
		}
		if mapping.findField(present.name) != present.node {
			return mapping, mapping.newError(present.name, "the field is repeated in line %d", present.node.Line)
		}
		if err := decodeValue(resolveAlias(present.node), structValue.FieldByIndex(schema[index].index)); err != nil {
			return mapping, mapping.newError(present.name, "%w", err)
		}
	}
	for _, known := range schema {
		if value := mapping.findField(known.name); known.isRequired && (value == nil || isNull(value)) {
			return mapping, mapping.newError(known.name, "the field is required")
		}
	}
	return mapping, nil
}

// decodeValue treats an explicit null as an absent field. An empty scalar is an error: a template with an
// unset variable produces it, and as an absent match field it would match everything.
func decodeValue(node *yaml.Node, target reflect.Value) error {
	isSection := target.Type() == reflect.TypeOf(node)
	switch {
	case isNull(node) && (node.Value != "" || isSection || target.Kind() == reflect.Slice):
		return nil
	case isSection:
		target.Set(reflect.ValueOf(node))
		return nil
	case target.Kind() == reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return decodeScalar(node, target.Elem())
	case target.Kind() != reflect.Slice:
		return decodeScalar(node, target)
	case node.Kind != yaml.SequenceNode:
		return errors.New("expected a list")
	}
	target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
	for index, element := range node.Content {
		if err := decodeScalar(resolveAlias(element), target.Index(index)); err != nil {
			return err
		}
	}
	return nil
}

// decodeScalar interprets a scalar by the type of its field, so the name 007 stays text and 080 is eighty.
func decodeScalar(node *yaml.Node, target reflect.Value) error {
	text := strings.TrimSpace(node.Value)
	switch {
	case node.Kind != yaml.ScalarNode:
		return errors.New("expected a single value")
	case text == "":
		return errors.New("the value is empty: set it or remove the field")
	case target.Kind() == reflect.String:
		target.SetString(text)
	case target.Kind() == reflect.Bool:
		if unquoted := (yaml.Node{Kind: yaml.ScalarNode, Value: text}); unquoted.Decode(target.Addr().Interface()) != nil {
			return fmt.Errorf("invalid value %q, expected true or false", text)
		}
	default:
		number, err := strconv.ParseUint(strings.TrimSuffix(text, ".0"), 10, 63)
		if err != nil {
			return fmt.Errorf("invalid value %q, expected a non-negative integer", text)
		}
		target.Set(reflect.ValueOf(number).Convert(target.Type()))
	}
	return nil
}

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
)

// The schema of a file is the JSON schema of the API types. The YAML library reads neither their tags nor
// reports the field of an error, so this file maps nodes to struct fields.

type field struct {
	name string
	node *yaml.Node
}

func (s *source) findField(name string) *yaml.Node {
	if index := slices.IndexFunc(s.fields, func(f field) bool { return f.name == name }); index >= 0 {
		return s.fields[index].node
	}
	return nil
}

type schemaField struct {
	name       string
	index      []int
	valueType  reflect.Type
	isRequired bool
	// isReadOnly marks a field that the controller sets. Files may have it, and it is ignored.
	isReadOnly bool
}

func (f schemaField) String() string { return f.name }

func (f schemaField) isResourceList() bool {
	return f.valueType.Kind() == reflect.Slice && f.valueType.Elem().Kind() == reflect.Struct
}

// schemas holds the fields of Document and of every struct within it.
var schemas = addSchemas(map[reflect.Type][]schemaField{}, reflect.TypeFor[Document]())

func addSchemas(result map[reflect.Type][]schemaField, valueType reflect.Type) map[reflect.Type][]schemaField {
	if valueType.Kind() == reflect.Pointer || valueType.Kind() == reflect.Slice {
		return addSchemas(result, valueType.Elem())
	}
	if valueType.Kind() != reflect.Struct || result[valueType] != nil {
		return result
	}
	for _, member := range reflect.VisibleFields(valueType) {
		name, _, isOptional := strings.Cut(member.Tag.Get("json"), ",")
		if name != "" {
			isReadOnly := member.Tag.Get("readOnly") == "true"
			result[valueType] = append(result[valueType],
				schemaField{name, member.Index, member.Type, !isOptional && !isReadOnly, isReadOnly})
			addSchemas(result, member.Type)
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
func (s *source) decodeMapping(target any) (err error) {
	mapping := resolveAlias(s.node)
	if mapping.Kind != yaml.MappingNode {
		return s.newError("", "expected a mapping of field names to values")
	}
	s.fields, err = listFields(mapping)
	if err != nil {
		return newSyntaxError(s.file, err)
	}
	structValue := reflect.ValueOf(target).Elem()
	schema := schemas[structValue.Type()]
	for _, present := range s.fields {
		index := slices.IndexFunc(schema, func(known schemaField) bool { return known.name == present.name })
		if index < 0 {
			return s.newError(present.name, "unknown field, expected one of %v", schema)
		}
		if s.findField(present.name) != present.node {
			return s.newError(present.name, "the field is repeated in line %d", present.node.Line)
		}
		if err := s.decodeField(schema[index], resolveAlias(present.node), structValue); err != nil {
			return err
		}
	}
	for _, known := range schema {
		if value := s.findField(known.name); known.isRequired && !known.isResourceList() && (value == nil || isNull(resolveAlias(value))) {
			return s.newError(known.name, "the field is required")
		}
	}
	return nil
}

// decodeField treats an explicit null as an absent field. An empty value is an error: a template with an unset
// variable produces it, and as an absent field it would match everything or remove a port from its groups.
// The lists of resources are left to their kinds.
func (s *source) decodeField(known schemaField, node *yaml.Node, structValue reflect.Value) error {
	if known.isResourceList() && isNull(node) && node.Value == "" { // As an absent list, it would prune nothing.
		return s.newError(known.name, "the value is empty: write [] or remove the field")
	}
	if known.isReadOnly || known.isResourceList() || isNull(node) && node.Value != "" {
		return nil
	}
	target := structValue.FieldByIndex(known.index)
	if target.Kind() == reflect.Pointer {
		target.Set(reflect.New(known.valueType.Elem()))
		target = target.Elem()
	}
	if target.Kind() == reflect.Struct {
		nested := source{file: s.file, node: node, path: s.path + "." + known.name}
		return nested.decodeMapping(target.Addr().Interface())
	}
	if err := decodeValue(node, target); err != nil {
		return s.newError(known.name, "%w", err)
	}
	return nil
}

func decodeValue(node *yaml.Node, target reflect.Value) error {
	switch {
	case target.Kind() == reflect.Map:
		return decodeTextMap(node, target.Addr().Interface().(*map[string]string))
	case target.Kind() != reflect.Slice:
		return decodeScalar(node, target)
	case node.Kind != yaml.SequenceNode:
		return errors.New("expected a list, such as [a, b] or []")
	}
	target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
	for index, element := range node.Content {
		if err := decodeScalar(resolveAlias(element), target.Index(index)); err != nil {
			return err
		}
	}
	return nil
}

// decodeTextMap keeps each key and value as it is written, so 1.10 and no stay text.
func decodeTextMap(node *yaml.Node, target *map[string]string) error {
	if node.Kind != yaml.MappingNode {
		return errors.New("expected a mapping, such as {key: value} or {}")
	}
	fields, err := listFields(node)
	*target = make(map[string]string, len(fields))
	for _, present := range fields {
		value := resolveAlias(present.node)
		if _, isRepeated := (*target)[present.name]; isRepeated {
			return fmt.Errorf("the key %q is repeated in line %d", present.name, present.node.Line)
		}
		if value.Kind != yaml.ScalarNode || isNull(value) {
			return fmt.Errorf(`the key %q needs a single value: write "" for an empty one`, present.name)
		}
		(*target)[present.name] = value.Value
	}
	return err
}

// decodeScalar interprets a scalar by the type of its field, so the name 007 stays text and 080 is eighty.
func decodeScalar(node *yaml.Node, target reflect.Value) error {
	text := strings.TrimSpace(node.Value)
	switch {
	case node.Kind != yaml.ScalarNode:
		return errors.New("expected a single value")
	case text == "":
		return errors.New("the value is empty: set it or remove the field")
	case isNull(node):
		return fmt.Errorf("an element is %s: remove it, or quote it if it is a name", text)
	case target.Kind() == reflect.String:
		target.SetString(text)
	case target.Kind() == reflect.Bool:
		if unquoted := (yaml.Node{Kind: yaml.ScalarNode, Value: text}); unquoted.Decode(target.Addr().Interface()) != nil {
			return fmt.Errorf("invalid value %q, expected true or false", text)
		}
	default:
		number, err := parseInteger(text)
		if err != nil {
			return fmt.Errorf("invalid value %q, expected a non-negative integer", text)
		}
		target.Set(reflect.ValueOf(number).Convert(target.Type()))
	}
	return nil
}

func parseInteger(text string) (uint64, error) {
	return strconv.ParseUint(strings.TrimSuffix(text, ".0"), 10, 63)
}

// Package attribute derives the attributes of a Terraform resource from a struct of the API, and converts, compares and plans their values.
//
// A value is nil, Unknown, a string, a bool, a json.Number, a []any or a map[string]any. Invariants:
//   - A set is sorted, so reflect.DeepEqual compares values.
//   - A string that the provider computes is never null. Passed to a rule, a null would match everything, whereas "" is an error.
package attribute

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"
)

// Unknown is a value that only the apply determines.
type Unknown struct{}

// A Mode says who sets an attribute.
type Mode int

// The modes. A field without a Rule is Computed if the API ignores it in requests, Required if its JSON is never omitted, and otherwise Optional.
const (
	Optional Mode = iota + 1
	Required
	// Allocated is set by the configuration, or else by the controller or an operator.
	Allocated
	Computed
	// Omitted fields have no attribute.
	Omitted
)

// A Shape is the type of an attribute.
type Shape int

// The shapes. A List, a Set and a StringMap hold strings.
const (
	String Shape = iota
	Number
	Bool
	List
	Set
	StringMap
	Object
	ObjectMap
)

// A Rule holds what the tags of a field do not say.
type Rule struct {
	Mode        Mode
	IsImmutable bool
	IsOrdered   bool // Otherwise a slice is a Set.
	// Default is the value of an Optional attribute that is null. A bool defaults to false, and a collection is empty.
	Default any
	// Normalize maps the equivalent spellings of a string to one.
	Normalize func(string) string
	// ReferencedKind is set if the API has the names of other resources. The attribute has their ids, so that Terraform notices a replacement.
	ReferencedKind string
}

// An Attribute corresponds to one field of a struct.
type Attribute struct {
	Rule
	Name, JSONName, Description string
	Shape                       Shape
	Children                    []*Attribute
	isID                        bool // The API has a number, and Terraform a string.
	isPointer                   bool // Zero differs from null.
}

// Describe returns the Object that has the fields of structType. A key of rules is a path of JSON names, such as "next_hop.port".
// It panics for a rule without a field, and for a field of an unsupported type.
func Describe(structType reflect.Type, rules map[string]Rule) *Attribute {
	usedPaths := map[string]bool{}
	root := &Attribute{Rule: Rule{Mode: Required}, Shape: Object}
	root.addChildren(structType, "", rules, usedPaths)
	for path := range rules {
		if !usedPaths[path] {
			panic(fmt.Sprintf("%s has no field %q", structType, path))
		}
	}
	return root
}

func (a *Attribute) addChildren(structType reflect.Type, prefix string, rules map[string]Rule, usedPaths map[string]bool) {
	for field := range structType.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		child := &Attribute{Rule: rules[prefix+name], Name: name, JSONName: name, Description: field.Tag.Get("doc")}
		usedPaths[prefix+name] = true
		switch {
		case child.Mode == Omitted || name == "version": // It would make every update of a resource look like drift.
			continue
		case child.Mode != 0:
		case a.Mode == Computed || field.Tag.Get("readOnly") == "true":
			child.Mode = Computed
		case options == "":
			child.Mode = Required
		default:
			child.Mode = Optional
		}
		if elementType := child.setShape(field.Type); elementType != nil {
			child.addChildren(elementType, prefix+name+".", rules, usedPaths)
		}
		a.Children = append(a.Children, child)
	}
}

// setShape returns the struct that has the attribute's children, or nil.
func (a *Attribute) setShape(fieldType reflect.Type) (elementType reflect.Type) {
	if a.isPointer = fieldType.Kind() == reflect.Pointer; a.isPointer {
		fieldType = fieldType.Elem()
	}
	var zero any
	switch kind := fieldType.Kind(); {
	case kind == reflect.Uint64 && (a.Name == "id" || strings.HasSuffix(a.Name, "_id") || a.ReferencedKind != ""):
		a.isID = true
	case kind == reflect.String:
	case kind == reflect.Int || kind == reflect.Uint64:
		a.Shape = Number
	case kind == reflect.Bool:
		a.Shape, zero = Bool, false
	case fieldType == reflect.TypeFor[[]string]():
		a.Shape, zero = map[bool]Shape{true: List, false: Set}[a.IsOrdered], []any{}
	case fieldType == reflect.TypeFor[map[string]string]():
		a.Shape, zero = StringMap, map[string]any{}
	case kind == reflect.Map && fieldType.Elem().Kind() == reflect.Struct:
		a.Shape, zero, elementType = ObjectMap, map[string]any{}, fieldType.Elem()
	case kind == reflect.Struct:
		a.Shape, elementType = Object, fieldType
	default:
		panic(fmt.Sprintf("field %q has the unsupported type %s", a.Name, fieldType))
	}
	if a.Shape == String && (a.Mode == Computed || a.Mode == Allocated) {
		zero = ""
	}
	if a.Default == nil {
		a.Default = zero
	}
	if a.ReferencedKind != "" {
		a.Name = strings.TrimSuffix(a.Name, "s") + cmp.Or(map[Shape]string{Set: "_ids"}[a.Shape], "_id")
		a.Description = fmt.Sprintf("Takes the id of a fabric_%s. %s", a.ReferencedKind, a.Description)
	}
	return elementType
}

// mapChildren returns an object with the result of convert for each child, or a map of such objects. others has more values of the
// attribute, which may be nil. convert gets their corresponding parts.
func (a *Attribute) mapChildren(value any, convert func(child *Attribute, values ...any) any, others ...any) any {
	selectParts := func(key string, values []any) (parts []any) {
		for _, whole := range values {
			members, _ := whole.(map[string]any)
			parts = append(parts, members[key])
		}
		return parts
	}
	convertObject := func(objects []any) any {
		if _, isKnown := objects[0].(map[string]any); !isKnown {
			return objects[0]
		}
		result := map[string]any{}
		for _, child := range a.Children {
			result[child.Name] = convert(child, selectParts(child.Name, objects)...)
		}
		return result
	}
	values := append([]any{value}, others...)
	members, isKnown := value.(map[string]any)
	if a.Shape == Object || !isKnown {
		return convertObject(values)
	}
	result := map[string]any{}
	for key := range members {
		result[key] = convertObject(selectParts(key, values))
	}
	return result
}

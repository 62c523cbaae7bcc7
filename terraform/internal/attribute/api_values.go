package attribute

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"strconv"
)

// A Resolver converts a reference to a resource of kind, from its name to its id or back.
type Resolver func(kind, reference string) (string, error)

// A conversion keeps the first error of its Resolver.
type conversion struct {
	resolve Resolver
	err     error
}

func (c *conversion) resolveReferences(a *Attribute, value any) any {
	if elements, isSet := value.([]any); isSet {
		resolved := []any{}
		for _, element := range elements {
			resolved = append(resolved, c.resolveReferences(a, element))
		}
		return resolved
	}
	reference, _ := value.(string)
	if a.ReferencedKind == "" || reference == "" || c.err != nil {
		return value
	}
	resolved, err := c.resolve(a.ReferencedKind, reference)
	if err != nil {
		c.err = fmt.Errorf("%s: %w", a.Name, err)
	}
	return resolved
}

// FromAPI converts a struct of the type that a describes.
func (a *Attribute) FromAPI(source any, findID Resolver) (any, error) {
	encoded, err := json.Marshal(source)
	if err != nil {
		return nil, err
	}
	var decoded any
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	if err := decoder.Decode(&decoded); err != nil {
		return nil, err
	}
	c := &conversion{resolve: findID}
	return c.convertFromJSON(a, decoded), c.err
}

func (c *conversion) convertFromJSON(a *Attribute, value any) any {
	switch {
	case value == nil:
		return a.Default
	case a.isID:
		return fmt.Sprint(value)
	case a.Shape == Object:
		result := map[string]any{}
		for _, child := range a.Children {
			result[child.Name] = c.convertFromJSON(child, value.(map[string]any)[child.JSONName])
		}
		return result
	case a.Shape == ObjectMap:
		result := map[string]any{}
		for key, member := range value.(map[string]any) {
			result[key] = c.convertFromJSON(a.getElement(), member)
		}
		return result
	}
	value = c.resolveReferences(a, value)
	if a.Shape == Set {
		sortSet(value.([]any))
	}
	return value
}

func (a *Attribute) getElement() *Attribute { return &Attribute{Shape: Object, Children: a.Children} }

// ToAPI fills the struct at destination. It leaves out what is unknown, computed or the default.
func (a *Attribute) ToAPI(value, destination any, findName Resolver) error {
	c := &conversion{resolve: findName}
	encoded, err := json.Marshal(c.convertToJSON(a, value))
	if err := cmp.Or(c.err, err); err != nil {
		return err
	}
	return json.Unmarshal(encoded, destination)
}

func (c *conversion) convertToJSON(a *Attribute, value any) any {
	switch {
	case value == nil || value == Unknown{} || a.Mode == Computed || reflect.DeepEqual(value, a.Default):
		return nil
	case a.isID:
		if id, err := strconv.ParseUint(value.(string), 10, 64); err == nil && id != 0 {
			return id
		}
		c.err = cmp.Or(c.err, fmt.Errorf("%s is %q, expected the id of a resource", a.Name, value))
		return nil
	case a.Shape == Object:
		result := map[string]any{}
		for _, child := range a.Children {
			result[child.JSONName] = c.convertToJSON(child, value.(map[string]any)[child.Name])
		}
		return result
	case a.Shape == ObjectMap:
		result := map[string]any{}
		for key, member := range value.(map[string]any) {
			result[key] = c.convertToJSON(a.getElement(), member)
		}
		return result
	default:
		return c.resolveReferences(a, a.normalizeValue(value))
	}
}

package attribute

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// normalizeValue returns the spelling of the API.
func (a *Attribute) normalizeValue(value any) any {
	if text, isText := value.(string); isText && a.Normalize != nil {
		return a.Normalize(text)
	}
	return value
}

// isEquivalent also equates null with an object that has no value, for which the API returns none.
func (a *Attribute) isEquivalent(value, other any) bool {
	isEmpty := func(value any) bool {
		members, isObject := value.(map[string]any)
		return value == nil || isObject && !slices.ContainsFunc(slices.Collect(maps.Values(members)), func(member any) bool { return member != nil })
	}
	return reflect.DeepEqual(a.normalizeValue(value), a.normalizeValue(other)) || a.Shape == Object && isEmpty(value) && isEmpty(other)
}

// KeepSpelling returns current with those parts of previous that are equivalent.
func (a *Attribute) KeepSpelling(current, previous any) any {
	switch {
	case a.isEquivalent(current, previous):
		return previous
	case a.Children == nil:
		return current
	default:
		return a.mapChildren(current, func(child *Attribute, values ...any) any { return child.KeepSpelling(values[0], values[1]) }, previous)
	}
}

// Plan returns the object that a configuration leads to. prior is nil for a new resource.
func (a *Attribute) Plan(config, prior any) any {
	planned := a.mapChildren(config, func(child *Attribute, values ...any) any { return child.planValue(values[0], values[1], prior == nil) }, prior)
	if prior != nil && !reflect.DeepEqual(planned, prior) {
		for _, child := range a.Children {
			if child.Mode == Computed && child.Name != "id" {
				planned.(map[string]any)[child.Name] = Unknown{}
			}
		}
	}
	return planned
}

func (a *Attribute) planValue(config, prior any, isNew bool) any {
	switch {
	case config == nil && a.Mode != Computed && a.Mode != Allocated:
		return a.Default
	case config == nil && isNew:
		return Unknown{}
	case config == nil:
		return prior
	case a.Children != nil:
		return a.mapChildren(config, func(child *Attribute, values ...any) any { return child.planValue(values[0], values[1], isNew) }, prior)
	case prior != nil && a.isEquivalent(config, prior):
		return prior
	default:
		return config
	}
}

// ListChanged returns the children that a plan changes.
func (a *Attribute) ListChanged(planned, prior any) (changed []*Attribute) {
	for _, child := range a.Children {
		if child.Mode != Computed && !reflect.DeepEqual(planned.(map[string]any)[child.Name], prior.(map[string]any)[child.Name]) {
			changed = append(changed, child)
		}
	}
	return changed
}

// FillUnknown returns planned with its unknown children from actual. Terraform rejects any other difference, which the next refresh shows.
func (a *Attribute) FillUnknown(planned, actual any) any {
	return a.mapChildren(planned, func(child *Attribute, values ...any) any {
		switch {
		case values[0] != Unknown{}:
			return values[0]
		case values[1] == nil:
			return child.Default
		default:
			return values[1]
		}
	}, actual)
}

// Validate rejects the values of a configuration that the API would take for absent ones. An unset variable must not widen a rule.
func (a *Attribute) Validate(path string, config any) (err error) {
	switch value := config.(type) {
	case string, json.Number:
		if !a.isPointer && (value == "" || value == json.Number("0")) {
			return fmt.Errorf("%s is empty or 0: set it or omit it", path)
		}
	case []any:
		if slices.Contains(value, nil) || slices.Contains(value, "") {
			return fmt.Errorf("%s has a null or empty element", path)
		}
	case map[string]any:
		if a.Shape == Object {
			for _, child := range a.Children {
				err = errors.Join(err, child.Validate(path+"."+child.Name, value[child.Name]))
			}
			return err
		}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if memberPath := fmt.Sprintf("%s[%q]", path, key); value[key] == nil {
				err = errors.Join(err, fmt.Errorf("%s is null: set it or omit it", memberPath))
			} else if a.Shape == ObjectMap {
				err = errors.Join(err, a.getElement().Validate(memberPath, value[key]))
			}
		}
	}
	return err
}

package attribute

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"

	"github.com/hashicorp/terraform-plugin-go/tftypes"
)

// FromTerraform converts a value of a type that BuildSchema can return. Each call of As has the matching type, so none fails.
func FromTerraform(value tftypes.Value) any {
	switch valueType := value.Type(); {
	case !value.IsKnown():
		return Unknown{}
	case value.IsNull():
		return nil
	case valueType.Is(tftypes.String):
		return convertAs[string](value)
	case valueType.Is(tftypes.Bool):
		return convertAs[bool](value)
	case valueType.Is(tftypes.Number):
		number := convertAs[big.Float](value)
		return json.Number(number.Text('f', -1))
	case valueType.Is(tftypes.List{}) || valueType.Is(tftypes.Set{}):
		elements := []any{}
		for _, element := range convertAs[[]tftypes.Value](value) {
			elements = append(elements, FromTerraform(element))
		}
		if valueType.Is(tftypes.Set{}) {
			sortSet(elements)
		}
		return elements
	default:
		members := map[string]any{}
		for key, member := range convertAs[map[string]tftypes.Value](value) {
			members[key] = FromTerraform(member)
		}
		return members
	}
}

func convertAs[Result any](value tftypes.Value) (result Result) {
	if err := value.As(&result); err != nil {
		panic(err)
	}
	return result
}

func sortSet(elements []any) {
	slices.SortFunc(elements, func(a, b any) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
}

// ToTerraform is the inverse of FromTerraform.
func ToTerraform(valueType tftypes.Type, value any) tftypes.Value {
	switch typed := value.(type) {
	case Unknown:
		value = tftypes.UnknownValue
	case json.Number:
		value, _ = new(big.Float).SetPrec(64).SetString(string(typed)) // It is an integer of 64 bits.
	case []any:
		elements := []tftypes.Value{}
		for _, element := range typed {
			elements = append(elements, ToTerraform(tftypes.String, element))
		}
		value = elements
	case map[string]any:
		members := map[string]tftypes.Value{}
		for key, member := range typed {
			if object, isObject := valueType.(tftypes.Object); isObject {
				members[key] = ToTerraform(object.AttributeTypes[key], member)
			} else {
				members[key] = ToTerraform(valueType.(tftypes.Map).ElementType, member)
			}
		}
		value = members
	}
	return tftypes.NewValue(valueType, value)
}

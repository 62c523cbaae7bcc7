package flowcache

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

// A field that packKey omitted would give one flow the verdict of another.
func TestEveryBitOfKeyChangesPackedKey(t *testing.T) {
	var key Key
	seen := map[packedKey]bool{packKey(&key): true}
	requireDistinct := func() {
		require.False(t, seen[packKey(&key)], "%+v", key)
		seen[packKey(&key)] = true
		key = Key{}
	}
	var visit func(reflect.Value)
	visit = func(value reflect.Value) {
		switch value.Kind() {
		case reflect.Struct:
			for _, field := range value.Fields() {
				visit(field)
			}
		case reflect.Array:
			for _, element := range value.Seq2() {
				visit(element)
			}
		case reflect.Bool:
			value.SetBool(true)
			requireDistinct()
		default:
			for bit := range value.Type().Bits() {
				value.SetUint(1 << bit)
				requireDistinct()
			}
		}
	}
	visit(reflect.ValueOf(&key).Elem())
}

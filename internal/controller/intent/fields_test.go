package intent

import (
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
)

// setEachField calls visit once for each scalar below value, while only that one is nonzero. It also does so for each empty
// object and list.
func setEachField(value reflect.Value, visit func()) {
	defer value.SetZero()
	switch kind := value.Kind(); {
	case value.Type() == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(testTime))
	case kind == reflect.Struct:
		for index := range value.NumField() {
			setEachField(value.Field(index), visit)
		}
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		setEachField(value.Elem(), visit)
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		setEachField(value.Index(0), visit)
		value.SetLen(0)
	case kind == reflect.Map:
		value.Set(reflect.ValueOf(map[string]string{"x": "x"}))
		visit()
		value.Clear()
	case kind == reflect.String:
		value.SetString("x")
	case kind == reflect.Bool:
		value.SetBool(true)
	default:
		value.Set(reflect.ValueOf(1).Convert(value.Type()))
	}
	visit()
}

// listJSONPaths returns the path of each object member below value.
func listJSONPaths(value any, prefix string) (paths []string) {
	switch typed := value.(type) {
	case map[string]any:
		for name, member := range typed {
			paths = append(append(paths, prefix+name), listJSONPaths(member, prefix+name+".")...)
		}
	case []any:
		for _, element := range typed {
			paths = append(paths, listJSONPaths(element, prefix)...)
		}
	}
	return paths
}

// The files list the fields of apitypes.Operation in the release of each level. That release stops on any other field.
func TestNoRequestFieldReachesAReleaseThatCannotDecodeIt(t *testing.T) {
	for level := MinFeatureLevel; level <= Level3; level++ {
		text, err := os.ReadFile(fmt.Sprintf("testdata/level%d-fields.txt", level))
		require.NoError(t, err)
		expected, actual := map[string]bool{}, map[string]bool{}
		for field := range strings.FieldsSeq(string(text)) {
			names := strings.Split("operations."+field, ".")
			for index := range names {
				expected[strings.Join(names[:index+1], ".")] = true
			}
		}
		operations := make([]apitypes.Operation, 1)
		setEachField(reflect.ValueOf(operations).Index(0), func() {
			command := &Command{Actor: SystemActor, Operations: operations}
			if command.NeedsHigherLevel(level) {
				return
			}
			encoded, err := command.Encode(level)
			require.NoError(t, err)
			command, err = DecodeCommand(encoded)
			require.NoError(t, err)
			var body any
			require.NoError(t, json.Unmarshal(command.encodedBody, &body))
			for _, path := range listJSONPaths(body, "") {
				actual[path] = true
			}
		})
		assert.Equal(t, expected, actual, "level %d", level)
	}
}

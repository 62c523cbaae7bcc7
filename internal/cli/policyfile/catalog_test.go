package policyfile

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

func TestEveryListOfAPolicyHasASection(t *testing.T) {
	listCount := 0
	for field := range reflect.TypeFor[client.Policy]().Fields() {
		if field.Type.Kind() != reflect.Slice {
			continue
		}
		listCount++
		section, exists := reflect.TypeFor[Document]().FieldByName(field.Name)
		require.True(t, exists, "Document lacks %s", field.Name)
		require.Equal(t, field.Tag.Get("json"), section.Tag.Get("json"))
		require.True(t, slices.ContainsFunc(kinds, func(k anyKind) bool {
			normalize, _ := reflect.TypeOf(k).Elem().FieldByName("normalize")
			return normalize.Type.In(1).Elem() == section.Type.Elem()
		}), "kinds lacks %s", field.Name)
	}
	require.Len(t, kinds, listCount)
}

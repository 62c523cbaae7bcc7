package intent

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/syntax"
)

func TestGroupListSizeIsLimited(t *testing.T) {
	var groups []string
	for index := range syntax.MaxGroupListSize / 128 {
		groups = append(groups, fmt.Sprintf("%0128d", index))
	}
	_, err := syntax.ParseGroups("groups", groups)
	require.Nil(t, err)
	_, err = syntax.ParseGroups("groups", append(groups, "x"))
	require.NotNil(t, err)
	require.Equal(t, "the names in groups have 4097 bytes in total, expected at most 4096", err.Message)
}

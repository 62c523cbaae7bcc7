package intent

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupListSizeIsLimited(t *testing.T) {
	var groups []string
	for index := range maxGroupListSize / 128 {
		groups = append(groups, fmt.Sprintf("%0128d", index))
	}
	_, err := parseGroups("groups", groups)
	require.Nil(t, err)
	_, err = parseGroups("groups", append(groups, "x"))
	require.NotNil(t, err)
	require.Equal(t, "the names in groups have 4097 bytes in total, expected at most 4096", err.Message)
}

package runner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseExternalFaultNamesTheInvalidField(t *testing.T) {
	for text, expected := range map[string]string{
		`{"type": "flood", "shards": [1], "start": [1, 2], "end": [3, 4]}`:      `type is "flood"`,
		`{"type": "partition", "shards": [0], "start": [1, 2], "end": [3, 4]}`:  "expected indexes from 1 to 5",
		`{"type": "partition", "start": [1, 2], "end": [3, 4]}`:                 "shards is []",
		`{"type": "power_loss", "shards": [4], "start": [1, 2], "end": [3, 4]}`: "expected indexes from 1 to 3",
		`{"type": "partition", "shards": [5], "start": [1, 2]}`:                 "expected ascending times",
		`{"type": "partition", "shards": [1, 3]}`:                               "hold 2 of 3 voters",
		`{"type": "partition", "shard": [5]}`:                                   `unknown field "shard"`,
	} {
		_, err := parseExternalFault([]byte(text), 6, 4, []int{1, 2, 3})
		require.ErrorContains(t, err, expected, text)
	}
}

package jsonlines

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodeNamesTheFirstInvalidLine(t *testing.T) {
	_, err := Decode[int]([]byte("1\n\n"+strings.Repeat("2\n", 50)+strings.Repeat("x\n", 50)), json.Unmarshal)
	require.ErrorContains(t, err, "line 53:")
}

func FuzzDecodedValuesSurviveEncoding(f *testing.F) {
	f.Add([]byte(`"a"` + "\r\n \n" + `"b\nc"` + "\n" + `"d"`))
	f.Add([]byte(""))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := Decode[string](data, json.Unmarshal)
		if err != nil {
			return
		}
		encoded, err := Encode(expected)
		require.NoError(t, err)
		actual, err := Decode[string](encoded, json.Unmarshal)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

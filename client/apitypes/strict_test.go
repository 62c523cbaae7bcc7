package apitypes_test

import (
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

func TestStrictDecodingRejectsEmptyValuesThatWidenAccess(t *testing.T) {
	for encoded, pointer := range map[string]string{
		`{"remote_network_name":""}`:                      "/remote_network_name",
		`{"rule":{"remote_group":""}}`:                    "/rule/remote_group",
		`{"token":{"role":"join","host":""}}`:             "/token/host",
		`{"token":{"expires_at":"0001-01-01T00:00:00Z"}}`: "/token/expires_at",
	} {
		err := json.Unmarshal([]byte(encoded), new(client.Operation), client.StrictDecoding)
		require.ErrorIs(t, err, client.ErrEmptyMatchField)
		require.ErrorContains(t, err, pointer)
	}
}

func TestStrictDecodingKeepsEveryValue(t *testing.T) {
	encoded := []byte(`{"type":"t","remote_network_name":"web","token":{"role":"join","host":"h","expires_at":"2030-01-01T00:00:00Z"}}`)
	var expected, actual client.Operation
	require.NoError(t, json.Unmarshal(encoded, &expected))
	require.NoError(t, json.Unmarshal(encoded, &actual, client.StrictDecoding))
	require.Equal(t, expected, actual)
}

package api

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/intent"
)

func TestDecodeBodyLimits(t *testing.T) {
	padBody := func(size int) string { return "{}" + strings.Repeat(" ", size-2) }
	for name, test := range map[string]struct {
		role, body   string
		memorySize   int64
		expectedCode problemCode
	}{
		"small body needs no reservation": {client.RoleTenant, padBody(smallBodySize - 1), 0, ""},
		"large body without memory":       {client.RoleTenant, padBody(smallBodySize + 1), 0, codeOverloaded},
		"at the limit":                    {client.RoleTenant, padBody(maxBodySize), tenantMemorySize, ""},
		"above the limit":                 {client.RoleTenant, padBody(maxBodySize + 1), tenantMemorySize, codeTooLarge},
		"administrator's higher limit":    {client.RoleAdministrator, padBody(maxBodySize + 1), operatorMemorySize, ""},
		"braces in strings": {client.RoleTenant, `{"operations":[{"name":"\"` + strings.Repeat("{", 70_000) + `"}]}`,
			1 << 23, ""},
		"too many objects": {client.RoleTenant, `{"operations":[{}` + strings.Repeat(",{}", 70_000) + "]}",
			tenantMemorySize, codeTooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			withLength, withoutLength := strings.NewReader(test.body), io.MultiReader(strings.NewReader(test.body))
			for _, body := range []io.Reader{withLength, withoutLength} {
				r := request{
					Request:    httptest.NewRequest(http.MethodPost, "/", body),
					server:     new(server),
					writer:     httptest.NewRecorder(),
					actor:      intent.Actor{Role: test.role},
					memoryPool: admission.NewMemoryPool(test.memorySize, 0),
				}
				var actualCode string
				if err := r.decodeBody(&client.Transaction{}); err != nil {
					actualCode = convertError(err).Code
				}
				require.EqualValues(t, test.expectedCode, actualCode)
				r.reduceMemory(0)
				require.True(t, r.memoryPool.Reserve(0, test.memorySize), "all memory is released")
			}
		})
	}
}

func FuzzCountJSONObjects(f *testing.F) {
	f.Add(`{"a":"\\","b":[{},{"\"{":"{{"}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		var expected int64
		decoder := jsontext.NewDecoder(strings.NewReader(body))
		token, err := decoder.ReadToken()
		for ; err == nil; token, err = decoder.ReadToken() {
			if token.Kind() == '{' {
				expected++
			}
		}
		if actual := countJSONObjects([]byte(body)); errors.Is(err, io.EOF) {
			require.Equal(t, expected, actual)
		} else {
			require.GreaterOrEqual(t, actual, expected)
		}
	})
}

// Every body is either rejected with a client error, or survives the log encoding and the state machine.
func FuzzTransactionBody(f *testing.F) {
	const createTenant = `{"operations":[{"type":"tenant_create","tenant":"t",` +
		`"networks":[{"name":"n","cidr":"10.0.0.0/24"},{"name":"m","cidr":"10.1.0.0/24"}]},`
	f.Add(createTenant + `{"type":"rule_put","tenant":"t","rule":{"name":"r","network":"n","direction":"ingress","priority":1,` +
		`"action":"allow","protocol":"tcp","port_min":1,"port_max":2}}]}`)
	f.Add(createTenant + `{"type":"port_create","tenant":"t","port":{"name":"p","network":"n",` +
		`"mac":"02:00:00:00:00:01","ip":"10.0.0.9","groups":["g"]}}]}`)
	f.Add(createTenant + `{"type":"peering_create","tenant":"t","a":"t/n","b":"t/m","expected_version":1}]}`)
	f.Add(`{"operations":[{"type":"token_create","token":{"name":"j","role":"join","expires_at":"2030-01-01T00:00:00Z"}}]}`)
	f.Add(`{"operations":[{"token":{"expires_at":"never"}},{"disabled":1e999}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		var transaction client.Transaction
		err := decodeJSON([]byte(body), &transaction)
		if err == nil {
			encoded, encodeErr := (&intent.Command{Actor: intent.SystemActor,
				Operations: transaction.Operations}).Encode(intent.MaxFeatureLevel)
			require.NoError(t, encodeErr)
			command, decodeErr := intent.DecodeCommand(encoded)
			require.NoError(t, decodeErr)
			_, err = intent.NewState().Apply(command)
		}
		if err != nil {
			problem := convertError(err)
			require.Equal(t, 4, problem.Status/100, problem)
			require.Less(t, len(problem.Detail), 4096)
		}
	})
}

package record

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaterLimitsOfAQuotaAreStoredByName(t *testing.T) {
	type quota struct {
		A, B, C, D, E, F int
		MaxRoutes        int `json:"max_routes,omitzero"`
		MaxPools         int `json:"max_pools,omitzero"`
	}
	limits := encodeLaterLimits(&quota{F: 1, MaxPools: 7})
	require.Len(t, limits, 1)
	require.Equal(t, "max_pools", limits[0].Name)
	var actual quota
	decodeLaterLimits(&actual, limits)
	require.Equal(t, quota{MaxPools: 7}, actual)
}

func TestEveryFieldOfAQuotaIsStored(t *testing.T) {
	var expected Tenant
	for field, value := range reflect.ValueOf(&expected.Quota).Elem().Fields() {
		value.SetInt(int64(1 + field.Index[0]))
	}
	require.Equal(t, &expected, decodeTenant(encodeTenant(&expected, new(MessageBuffers))))
}

package client

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMembershipChangeIsRepeatedUnlessItCouldApplyTwice(t *testing.T) {
	for name, test := range map[string]struct {
		firstStatusCode, replicaID int
		isRepeated                 bool
	}{
		"known outcome":               {http.StatusPreconditionFailed, 0, true},
		"unknown outcome and same id": {http.StatusGatewayTimeout, 2, true},
		"unknown outcome and no id":   {http.StatusGatewayTimeout, 0, false},
	} {
		var version atomic.Int64
		c := newTestClient(t, Config{}, func(writer http.ResponseWriter, r *http.Request) {
			statusCode, body := http.StatusOK, "{}"
			switch {
			case r.Method == http.MethodGet:
				body = fmt.Sprintf(`{"quorum":true,"membership_version":"%d","replicas":[{"name":"a","id":%d}]}`, version.Load(), test.replicaID)
			case version.CompareAndSwap(0, 1):
				statusCode = test.firstStatusCode
			case r.Header.Get(ExpectedMembershipVersionHeader) != strconv.FormatInt(version.Load(), 10):
				statusCode = http.StatusPreconditionFailed
			}
			respondWith(statusCode, body)(writer, r)
		})
		_, err := c.AddReplica(t.Context(), Replica{Name: "a"})
		require.Equal(t, test.isRepeated, err == nil, "%s: %v", name, err)
		require.Equal(t, !test.isRepeated, IsOutcomeUnknown(err), name)
	}
}

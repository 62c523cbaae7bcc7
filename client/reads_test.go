package client

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListHistoryFollowsPagesUpToTheLimit(t *testing.T) {
	c := newTestClient(t, Config{DisableRetry: true}, func(writer http.ResponseWriter, r *http.Request) {
		fmt.Fprint(writer, map[string]string{
			"after=1&limit=3":            `{"items":[{"version":2}],"next":"2"}`,
			"after=2&limit=2":            `{"items":[{"version":3},{"version":4}],"next":"4"}`,
			"after=0&before=4":           `{"items":[{"version":3}],"next":"3"}`,
			"after=0&before=3&limit=999": `{"items":[{"version":2},{"version":1}]}`,
		}[r.URL.RawQuery])
	})
	for options, expected := range map[HistoryOptions][]HistoryEntry{
		{After: 1, Limit: 3}: {{Version: 2}, {Version: 3}, {Version: 4}},
		{Before: 4}:          {{Version: 3}, {Version: 2}, {Version: 1}},
	} {
		actual, err := c.ListHistory(t.Context(), options)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestNameNeverSelectsAnotherRoute(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle("/", respondWith(http.StatusOK, `{"name":"acme"}`))
	mux.Handle("/v1/tenants/acme/ports/redirected", http.RedirectHandler("/v1/tenants/acme", http.StatusFound))
	c := newTestClient(t, Config{}, mux.ServeHTTP)
	for _, name := range []string{".", "..", "", "redirected"} {
		_, err := c.GetPort(t.Context(), "acme", name)
		require.Error(t, err, "name %q", name)
	}
}

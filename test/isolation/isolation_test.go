// Package isolation tests that the API's responses to a tenant depend neither on other tenants nor on placement.
package isolation

import (
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

const (
	// subject sends the requests.
	subject = "acme"
	// partner is peered with subject. Both clusters have it, and differ in all that the peering does not disclose.
	partner = "partner"
	// stranger exists only in the shared cluster, with the same resource names and addresses as subject.
	stranger = "stranger"

	requestsPerRun = 40
)

func TestResponsesDependOnlyOnTheTenant(t *testing.T) {
	clusters := []*fabric{startFabric(t, false), startFabric(t, true)}
	routes := clusters[0].listRoutes(t)
	// The set of routes that have not yet given their usual answer to a tenant.
	uncovered := map[string]bool{}
	for _, route := range routes {
		uncovered[route.ID] = true
	}
	testutil.CheckProperty(t, func(random *rapid.T) {
		generator := newGenerator(rapid.Uint64().Draw(random, "seed"), routes)
		for _, f := range clusters {
			f.resetTenants(random)
		}
		for range requestsPerRun {
			provision := generator.generateProvision()
			request := generator.generateRequest()
			var responses []response
			for _, f := range clusters {
				f.applyProvision(random, provision)
				responses = append(responses, f.sendRequest(random, request))
			}
			random.Logf("%s %s %.300s: %d", request.route.method, request.target, request.body, responses[0].status)
			require.Equal(random, responses[0].body, responses[1].body)
			require.Equal(random, responses[0], responses[1])
			if responses[0].status == http.StatusOK || !request.route.allowsRole(client.RoleTenant) {
				delete(uncovered, request.route.ID)
			}
		}
	})
	require.Empty(t, slices.Sorted(maps.Keys(uncovered)), "routes without a successful request")
}

// Package isolation tests that the API's responses to a tenant depend neither on other tenants nor on placement.
package isolation

import (
	"flag"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

const (
	// subject sends the requests.
	subject = "acme"
	// partner is peered with subject. Both clusters have it, and differ in all that the peering does not disclose.
	partner = "partner"
	// stranger exists only in the shared cluster, with the same resource names and addresses as subject.
	stranger = "stranger"

	requestsPerSeed = 250
)

var seedCount = flag.Uint64("seeds", 12, "number of request sequences")

func TestResponsesDependOnlyOnTheTenant(t *testing.T) {
	clusters := []*fabric{startFabric(t, false), startFabric(t, true)}
	routes := clusters[0].listRoutes(t)
	// The set of routes that have not yet given their usual answer to a tenant.
	uncovered := map[string]bool{}
	for _, route := range routes {
		uncovered[route.ID] = true
	}
	for seed := range *seedCount {
		isPassed := t.Run(fmt.Sprint("seed_", seed),
			func(t *testing.T) { compareClusters(t, clusters, newGenerator(seed, routes), uncovered) })
		require.True(t, isPassed)
	}
	require.Empty(t, slices.Sorted(maps.Keys(uncovered)), "routes without a successful request")
}

// compareClusters sends one sequence of requests to both clusters, and deletes the routes that it covers from uncovered.
func compareClusters(t *testing.T, clusters []*fabric, generator *generator, uncovered map[string]bool) {
	for _, f := range clusters {
		f.resetTenants(t)
	}
	for range requestsPerSeed {
		provision, request := generator.generateProvision(), generator.generateRequest()
		var responses []response
		for _, f := range clusters {
			f.applyProvision(t, provision)
			responses = append(responses, f.sendRequest(t, request))
		}
		t.Logf("%s %s %.300s: %d", request.route.method, request.target, request.body, responses[0].status)
		require.Equal(t, responses[0].body, responses[1].body)
		require.Equal(t, responses[0], responses[1])
		if responses[0].status == http.StatusOK || !request.route.allowsRole(client.RoleTenant) {
			delete(uncovered, request.route.ID)
		}
	}
}

package api_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

var (
	searchCount = flag.Int("search-count", 3, "requests that the search measures on each route")
	searchSeed  = flag.Uint64("search-seed", 1, "seed of the search")
)

// A request may allocate baseAllocation, and allocationPerSecond for the work that it is charged. Both include the test's client.
const (
	baseAllocation      = 256 << 10
	allocationPerSecond = 4e9
)

// searchValues holds the values that the search tries for each query parameter.
var searchValues = map[string][]string{
	"after": {"0", "3"}, "before": {"5", "1000000"}, "limit": {"1", "1000"}, "network": {"large", "acme-network"},
	"tenant": {"acme"}, "dry_run": {"true"}, "wait": {"0s"},
}

// A searchRequest is one point of the search on a route.
type searchRequest struct {
	query url.Values
	size  int
	// version is that of the enforcement routes.
	version uint64
}

func (r searchRequest) drawMutation(random *rand.Rand, route documentedRoute, lastVersion uint64) searchRequest {
	query := url.Values{}
	for _, parameter := range route.Parameters {
		values := searchValues[parameter.Name]
		if choice := random.IntN(3); choice == 0 && parameter.In == "query" && values != nil {
			query.Set(parameter.Name, values[random.IntN(len(values))])
		} else if choice == 1 && r.query.Has(parameter.Name) {
			query[parameter.Name] = r.query[parameter.Name]
		}
	}
	r.query = query
	if random.IntN(2) == 0 {
		r.size = []int{1, 100, client.MaxBatchLength}[random.IntN(3)]
	} else {
		r.version = 1 + random.Uint64N(lastVersion)
	}
	return r
}

// measureAllocationRatio returns the allocation of a request over the allocation that its charge permits.
func (f *fixture) measureAllocationRatio(route documentedRoute, request searchRequest) float64 {
	token := f.tokens[client.RoleTenant]
	f.versions["acme"] = request.version
	target, body := f.buildSizedRequest(route, token, request.size)
	target, _, _ = strings.Cut(target, "?")
	var before, after runtime.MemStats
	startSeconds := f.getWorkSeconds("write", "read", "preparation")
	runtime.ReadMemStats(&before)
	actual := f.send(token, route.method, target+"?"+request.query.Encode(), body)
	runtime.ReadMemStats(&after)
	require.Less(f.t, actual.status, http.StatusInternalServerError, actual.body)
	seconds := f.getWorkSeconds("write", "read", "preparation") - startSeconds
	return float64(after.TotalAlloc-before.TotalAlloc) / (baseAllocation + seconds*allocationPerSecond)
}

// On each route of a tenant's token, the search climbs toward the request that allocates most for its charge. So it finds work
// that admission does not count. The compiler's search covers the operations of transactions. With -v it lists the best.
func TestSearchFindsNoRouteWithUnchargedWork(t *testing.T) {
	f := newFixture(t)
	f.commit(client.Operation{Type: client.OperationTenantUpdate, Tenant: "acme", Quota: &client.Quota{ChangesPerSecond: 100_000}})
	f.addResources(10)
	lastVersion, random := f.versions["acme"], rand.New(rand.NewPCG(*searchSeed, 0))
	for _, route := range f.listDocumentedRoutes() {
		if !slices.Contains(slices.Concat(permittedRoutes["at"], permittedRoutes["art"]), route.ID) {
			continue
		}
		request := searchRequest{size: 100, version: lastVersion}
		best, bestRatio := request, 0.0
		for range *searchCount {
			ratio := f.measureAllocationRatio(route, request)
			// The count covers the whole process, so the least of several samples is the request's own allocation.
			for sampleCount := 1; ratio > 1 && sampleCount < 10; sampleCount++ {
				ratio = min(ratio, f.measureAllocationRatio(route, request))
			}
			if ratio > bestRatio {
				best, bestRatio = request, ratio
			}
			request = best.drawMutation(random, route, lastVersion)
		}
		description := fmt.Sprintf("%s %+v allocates %.2f times its allowance", route.ID, best, bestRatio)
		t.Log(description)
		assert.LessOrEqual(t, bestRatio, 1.0, description)
	}
}

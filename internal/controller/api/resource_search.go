package api

import (
	"net/http"
	"runtime"
	"sync"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
)

const defaultSearchLimit, maxSearchLimit = 100, 1000

// maxSearchShardCount bounds the goroutines of one search, which also takes at most half of the processors.
const maxSearchShardCount = 4

var (
	queryParameter        = parameter{"query", "string", "Part of a name or label, or a whole IP address, MAC or device name. Required."}
	searchTenantParameter = parameter{"tenant", "string", "Search only this tenant."}
)

func (s *server) listSearchRoutes() []route {
	return []route{{
		id: "search", method: http.MethodGet, path: "/v1/search", roles: readers,
		summary:    "Find resources by name, IP address, MAC, device name or label",
		parameters: []parameter{queryParameter, searchTenantParameter, limitParameter},
		handler:    newJSONHandler(s.searchResources),
	}}
}

func (s *server) searchResources(r *request) (results client.SearchResults, err error) {
	limit := defaultSearchLimit
	if r.query.Has(limitParameter.name) {
		if limit, err = r.getLimit(maxSearchLimit); err != nil {
			return results, err
		}
	}
	search, err := readState(s, func(state *intent.State) (*intent.Search, error) {
		return state.NewSearch(r.actor, r.getString(queryParameter), r.getString(searchTenantParameter), limit)
	})
	if err != nil {
		return results, err
	}
	if err := s.beginWork(r, time.Duration(search.Work)); err != nil {
		return results, err
	}
	shards := search.SplitIntoShards(uint64(min(maxSearchShardCount, max(1, runtime.GOMAXPROCS(0)/2))))
	var searching sync.WaitGroup
	for _, shard := range shards {
		searching.Go(func() {
			for hasMore := true; hasMore && r.Context().Err() == nil; {
				s.Replica.ReadLocal(func(state *intent.State) { hasMore = state.ContinueSearch(shard) })
			}
		})
	}
	searching.Wait()
	return intent.MergeSearchResults(shards), r.Context().Err()
}

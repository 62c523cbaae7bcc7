package client

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/internal/transport"
)

// A waitingCluster is behind a proxy with a timeout of 2 s. It enforces each version after its tenant's delay.
type waitingCluster struct {
	delays map[string]time.Duration

	mutex            sync.Mutex
	enforcementTimes []time.Time // By version, from 1.
	// The requests to /v1/enforcement in progress and their versions, and the maximum of each.
	requestCount, maxRequestCount, versionCount, maxVersionCount int
}

func (c *waitingCluster) getRemainingTime(version uint64) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Until(c.enforcementTimes[version-1])
}

func (c *waitingCluster) formatResult(version uint64) string {
	return fmt.Sprintf(`{"version":%d,"enforcement":{"enforced":%t}}`, version, c.getRemainingTime(version) <= 0)
}

func (c *waitingCluster) addLoad(requestCount, versionCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestCount, c.versionCount = c.requestCount+requestCount, c.versionCount+versionCount
	c.maxRequestCount, c.maxVersionCount = max(c.maxRequestCount, c.requestCount), max(c.maxVersionCount, c.versionCount)
}

func (c *waitingCluster) respond(r *http.Request) *http.Response {
	wait, _ := time.ParseDuration(r.URL.Query().Get("wait"))
	if wait >= 2*time.Second {
		time.Sleep(2 * time.Second)
		return newResponse(http.StatusGatewayTimeout, "<html>")
	}
	switch r.URL.Path {
	case "/v1/batches":
		var batch Batch
		_ = json.UnmarshalRead(r.Body, &batch)
		results := ""
		for _, transaction := range batch.Transactions {
			c.mutex.Lock()
			c.enforcementTimes = append(c.enforcementTimes, time.Now().Add(c.delays[transaction.Operations[0].Tenant]))
			version := uint64(len(c.enforcementTimes))
			c.mutex.Unlock()
			results += "," + c.formatResult(version)
		}
		time.Sleep(wait)
		return newResponse(http.StatusOK, `{"results":[`+results[1:]+`]}`)
	case "/v1/enforcement":
		var list VersionList
		_ = json.UnmarshalRead(r.Body, &list)
		reader, writer := io.Pipe()
		go c.streamResults(writer, list.Versions, time.Now().Add(wait))
		return &http.Response{StatusCode: http.StatusOK, Body: reader}
	default:
		return newResponse(http.StatusOK, `{"id":"s"}`)
	}
}

func (c *waitingCluster) streamResults(writer io.WriteCloser, versions []uint64, endTime time.Time) {
	defer writer.Close()
	c.addLoad(1, len(versions))
	defer c.addLoad(-1, -len(versions))
	slices.SortFunc(versions, func(a, b uint64) int { return cmp.Compare(c.getRemainingTime(a), c.getRemainingTime(b)) })
	for _, version := range versions {
		time.Sleep(min(c.getRemainingTime(version), time.Until(endTime)))
		fmt.Fprintln(writer, c.formatResult(version))
	}
}

func TestBatchWaitOutlastsProxyTimeout(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T) {
		cluster := &waitingCluster{delays: map[string]time.Duration{"a": 3 * time.Second, "b": time.Hour}}
		batch := Batch{Transactions: []Transaction{{Operations: []Operation{{Tenant: "a"}}}, {Operations: []Operation{{Tenant: "b"}}}}}
		startTime := time.Now()
		results, err := newVirtualClient(t, 1, cluster.respond).CommitBatch(t.Context(), batch, 5*time.Second)
		require.NoError(t, err)
		require.Equal(t, []BatchResult{{Version: 1, Enforcement: &Enforcement{Enforced: true}}, {Version: 2, Enforcement: &Enforcement{}}}, results)
		require.Equal(t, 5*time.Second, time.Since(startTime))
	})
}

func TestStoppedHostNeitherFloodsTheReplicaNorDelaysOtherResults(t *testing.T) {
	const wait = 10 * time.Second
	for _, interval := range []time.Duration{1500 * time.Microsecond, 70 * time.Millisecond} {
		runOnVirtualClock(t, func(t *testing.T) {
			cluster := &waitingCluster{delays: map[string]time.Duration{"a": 30 * time.Millisecond, "b": 4 * time.Second, "s": time.Hour}}
			expectedDelays := map[string][2]time.Duration{
				"a": {0, 100 * time.Millisecond}, "b": {0, 5 * time.Second}, "s": {wait, wait + 200*time.Millisecond},
			}
			queue := newVirtualClient(t, 1, cluster.respond).NewQueue(QueueOptions{Wait: wait})
			defer queue.Close()
			var waits sync.WaitGroup
			for index := range int((wait + time.Second) / interval) {
				tenant := string("absssssssssssssssss"[index%19])
				submission, startTime := submitForTenants(t, queue, tenant), time.Now()
				waits.Go(func() {
					result, err := submission.WaitForResult(t.Context())
					assert.NoError(t, err)
					assert.Equal(t, &Enforcement{Enforced: tenant != "s"}, result.Enforcement)
					assert.WithinRange(t, time.Now(), startTime.Add(expectedDelays[tenant][0]), startTime.Add(expectedDelays[tenant][1]), tenant)
				})
				time.Sleep(interval)
			}
			waits.Wait()
			require.Less(t, cluster.maxRequestCount, 128)
			require.LessOrEqual(t, cluster.maxVersionCount, 4000)
		})
	}
}

func TestWaitEndsSoonAfterItsDeadlineWithoutAQuorum(t *testing.T) {
	const wait = 3 * time.Second
	operations := []Operation{{Tenant: "a"}}
	for name, commitAndWait := range map[string]func(*testing.T, *Client){
		"queue": func(t *testing.T, c *Client) {
			queue := c.NewQueue(QueueOptions{Wait: wait})
			defer queue.Close()
			result, err := submitForTenants(t, queue, "a").WaitForResult(t.Context())
			require.True(t, IsOutcomeUnknown(err), err)
			require.EqualValues(t, 7, result.Version)
		},
		"commit": func(t *testing.T, c *Client) {
			result, err := c.CommitWithOptions(t.Context(), operations, CommitOptions{Wait: wait})
			require.NoError(t, err)
			require.False(t, result.Enforcement.Enforced)
		},
		"batch": func(t *testing.T, c *Client) {
			results, err := c.CommitBatch(t.Context(), Batch{Transactions: []Transaction{{Operations: operations}}}, wait)
			require.NoError(t, err)
			require.NotNil(t, results[0].WaitError)
		},
		"enforcement": func(t *testing.T, c *Client) {
			_, err := c.GetEnforcement(t.Context(), 7, EnforcementOptions{Wait: wait})
			require.Error(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				commitAndWait(t, newVirtualClient(t, 1, func(r *http.Request) *http.Response {
					if strings.HasSuffix(r.URL.Path, "/enforcement") {
						return newResponse(http.StatusServiceUnavailable, "")
					}
					const result = `"version":7,"enforcement":{"enforced":false}`
					return newResponse(http.StatusOK, `{"id":"s","results":[{`+result+`}],`+result+`}`)
				}))
				require.InDelta(t, wait+transport.MaxWaitOverrun, time.Since(startTime), float64(1500*time.Millisecond))
			})
		})
	}
}

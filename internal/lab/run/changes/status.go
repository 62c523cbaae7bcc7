package changes

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

const (
	// The host list is read once per hostListInterval for each host, within these limits.
	hostListInterval    = 500 * time.Microsecond
	minHostListInterval = 50 * time.Millisecond
)

// statusPaths are what monitoring reads. Each reply covers all hosts.
var statusPaths = []string{"/metrics", "/v1/hosts", "/v1/pending"}

// PollHosts records the host list, and the status reads that the workload asks for, until ctx ends.
func (driver *Driver) PollHosts(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	replicaCount := len(driver.replicas.clients)
	repeat := func(interval time.Duration, call func(callIndex int)) {
		for callIndex := 0; clock.Sleep(ctx, interval) == nil; callIndex++ {
			calls.Go(func() { call(callIndex) })
		}
	}
	if interval := driver.config.Plan.Workload.Traffic.StatusReadInterval.Duration(); interval > 0 {
		calls.Go(func() {
			repeat(interval/time.Duration(replicaCount*len(statusPaths)), func(callIndex int) {
				driver.readStatus(ctx, callIndex%replicaCount, statusPaths[callIndex/replicaCount%len(statusPaths)])
			})
		})
	}
	// Unhealthy replicas are included: an isolated replica is the most likely to answer wrongly.
	repeat(max(minHostListInterval, time.Duration(len(driver.hostIndexes))*hostListInterval), func(callIndex int) {
		driver.listHosts(ctx, callIndex%replicaCount)
	})
	return context.Cause(ctx)
}

func (driver *Driver) listHosts(ctx context.Context, replica int) {
	start := clock.Now()
	hosts, err := driver.replicas.clients[replica].ListHosts(ctx)
	if err != nil {
		return
	}
	record := history.HostList{Interval: getIntervalSince(start), Replica: replica}
	for _, host := range hosts {
		record.Hosts = append(record.Hosts, history.HostVersion{Host: driver.hostIndexes[host.Name], Version: host.AppliedVersion})
	}
	driver.config.Writer.AddRecord(history.Record{HostList: &record})
}

// readStatus records a request that the end of the run interrupts with its duration so far, and without an error.
func (driver *Driver) readStatus(ctx context.Context, replica int, path string) {
	start := clock.Now()
	err := driver.sendGet(ctx, replica, path, func(body io.Reader) error {
		_, err := io.Copy(io.Discard, body)
		return err
	})
	record := history.StatusRead{Interval: getIntervalSince(start), Replica: replica, Path: path}
	if err != nil && ctx.Err() == nil {
		record.Error = err.Error()
	}
	driver.config.Writer.AddRecord(history.Record{StatusRead: &record})
}

// sendGet makes one request as the administrator, and passes the body of a reply with status 200 to readBody.
func (driver *Driver) sendGet(ctx context.Context, replica int, path string, readBody func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, driver.config.Cluster.Replicas[replica].URL+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+driver.config.Cluster.Token)
	response, err := driver.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return readBody(response.Body)
}

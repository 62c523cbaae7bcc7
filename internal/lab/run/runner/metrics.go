package runner

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	prometheusmodel "github.com/prometheus/common/model"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// finalSampleTimeout is long because an overloaded replica may have answered no sample since the start.
const finalSampleTimeout = 10 * time.Second

// monitorReplicas samples the metrics of the local replicas.
func (r *run) monitorReplicas(ctx context.Context) {
	r.metrics = map[*cluster.Node]*metricsMonitor{}
	for _, replica := range r.cluster.ListMembers() {
		if !replica.IsLocal {
			continue
		}
		r.metrics[replica.Node] = &metricsMonitor{replica: replica, writer: r.writer}
		r.startTask(ctx, r.metrics[replica.Node].sampleUntilCanceled)
	}
}

// A metricsMonitor records the increases of one replica's counters. It is safe for concurrent use.
type metricsMonitor struct {
	replica *cluster.Replica
	writer  *history.Writer

	mutex               sync.Mutex
	previous            counterSample
	firstPage, lastPage []byte
}

// sampleUntilCanceled finally saves the replica's first and last metrics page.
func (monitor *metricsMonitor) sampleUntilCanceled(ctx context.Context) error {
	for err := error(nil); err == nil; err = clock.Sleep(ctx, sampleInterval) {
		if err := monitor.takeSample(ctx); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalSampleTimeout)
	defer cancel()
	err := monitor.takeSample(ctx)
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return errors.Join(err,
		os.WriteFile(filepath.Join(monitor.replica.Directory, "metrics-before.txt"), monitor.firstPage, 0o644),
		os.WriteFile(filepath.Join(monitor.replica.Directory, "metrics-after.txt"), monitor.lastPage, 0o644))
}

// takeSample records nothing if the replica does not answer, as when it is down or paused.
func (monitor *metricsMonitor) takeSample(ctx context.Context) error {
	replica := monitor.replica
	pid, start := replica.GetPID(), clock.Now()
	page, err := readMonitoringPage(ctx, replica.MonitoringAddress, "/metrics")
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if overlapsPrevious := start < monitor.previous.time; err != nil || overlapsPrevious || replica.GetPID() != pid {
		return nil
	}
	current, err := parseCounters(page, pid)
	if err != nil {
		return fmt.Errorf("metrics of %s: %w", replica.Name, err)
	}
	if monitor.firstPage == nil {
		monitor.firstPage = page
	} else {
		monitor.writer.AddRecord(history.Record{Counters: current.subtractSample(monitor.previous, replica.Index)})
	}
	monitor.previous, monitor.lastPage = current, page
	return nil
}

type counterSample struct {
	time                                            time.Duration
	pid                                             int
	messageCount, resyncEntryCount, resyncByteCount uint64
	resyncCount, term                               uint64
}

func parseCounters(page []byte, pid int) (counterSample, error) {
	parser := expfmt.NewTextParser(prometheusmodel.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(page))
	sumMetrics := func(names ...string) (sum uint64) {
		for _, name := range names {
			if families[name] == nil {
				err = cmp.Or(err, fmt.Errorf("%s is missing", name))
			}
			for _, metric := range families[name].GetMetric() {
				sum += uint64(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())
			}
		}
		return sum
	}
	sample := counterSample{
		time:             clock.Now(),
		pid:              pid,
		messageCount:     sumMetrics("fabric_reconciler_sent_messages_total", "fabric_reconciler_received_messages_total"),
		resyncEntryCount: sumMetrics("fabric_reconciler_resync_entries_total"),
		resyncByteCount:  sumMetrics("fabric_reconciler_resync_sent_bytes_total"),
		resyncCount:      sumMetrics("fabric_reconciler_resyncs_total"),
		term:             sumMetrics("fabric_consensus_term"),
	}
	return sample, err
}

func (s counterSample) subtractSample(previous counterSample, replicaIndex int) *history.Counters {
	if s.pid != previous.pid {
		previous = counterSample{time: previous.time, term: previous.term}
	}
	return &history.Counters{
		Interval: history.Interval{Start: previous.time, End: s.time}, Replica: replicaIndex,
		SwitchMessageCount: s.messageCount - previous.messageCount,
		ResyncEntryCount:   s.resyncEntryCount - previous.resyncEntryCount,
		ResyncByteCount:    s.resyncByteCount - previous.resyncByteCount,
		ResyncCount:        s.resyncCount - previous.resyncCount,
		StartTerm:          previous.term,
		EndTerm:            s.term,
	}
}

func readMonitoringPage(ctx context.Context, address netip.AddrPort, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address.String()+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

package runner

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/common/expfmt"
	prometheusmodel "github.com/prometheus/common/model"

	"norvale.example/fabric/internal/lab/clock"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/history"
)

// monitorReplicas samples the metrics of the local replicas, and profiles them on request.
func (r *run) monitorReplicas(ctx context.Context) {
	for _, replica := range r.cluster.Replicas {
		if !replica.IsLocal {
			continue
		}
		r.startTask(ctx, func(ctx context.Context) error { return r.sampleMetrics(ctx, replica) })
		if r.config.ProfileReplicas {
			r.startTask(ctx, func(ctx context.Context) error { return r.saveProfile(ctx, replica) })
		}
	}
}

// sampleMetrics records the increases of the replica's counters until ctx ends, and then saves its
// first and last metrics page. A replica that is down or paused yields no sample.
func (r *run) sampleMetrics(ctx context.Context, replica *cluster.Replica) error {
	var firstPage, lastPage []byte
	var previous counterSample
	for err := error(nil); err == nil; err = clock.Sleep(ctx, sampleInterval) {
		pid := replica.GetPID()
		page, err := readMonitoringPage(ctx, replica, "/metrics")
		if err != nil || replica.GetPID() != pid {
			continue
		}
		current, err := parseCounters(page, pid)
		if err != nil {
			return fmt.Errorf("metrics of %s: %w", replica.Name, err)
		}
		if firstPage == nil {
			firstPage = page
		} else {
			r.writer.AddRecord(history.Record{Counters: current.subtractSample(previous, replica.Index)})
		}
		previous, lastPage = current, page
	}
	return errors.Join(
		os.WriteFile(filepath.Join(replica.Directory, "metrics-before.txt"), firstPage, 0o644),
		os.WriteFile(filepath.Join(replica.Directory, "metrics-after.txt"), lastPage, 0o644))
}

type counterSample struct {
	time                                            time.Duration
	pid                                             int
	messageCount, resyncEntryCount, resyncByteCount uint64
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
	}
	return sample, err
}

func (s counterSample) subtractSample(previous counterSample, replicaIndex int) *history.Counters {
	if s.pid != previous.pid {
		previous = counterSample{time: previous.time}
	}
	return &history.Counters{
		Interval: history.Interval{Start: previous.time, End: s.time}, Replica: replicaIndex,
		SwitchMessageCount: s.messageCount - previous.messageCount,
		ResyncEntryCount:   s.resyncEntryCount - previous.resyncEntryCount,
		ResyncByteCount:    s.resyncByteCount - previous.resyncByteCount,
	}
}

func (r *run) saveProfile(ctx context.Context, replica *cluster.Replica) error {
	seconds := max(1, int(r.workload.Traffic.Duration.Duration().Seconds()))
	profile, err := readMonitoringPage(ctx, replica, fmt.Sprintf("/debug/pprof/profile?seconds=%d", seconds))
	if err != nil {
		r.printProgress("no CPU profile of %s: %v", replica.Name, err)
		return nil
	}
	return os.WriteFile(filepath.Join(r.config.OutputDirectory, replica.Name+".pprof"), profile, 0o644)
}

func readMonitoringPage(ctx context.Context, replica *cluster.Replica, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+replica.MonitoringAddress.String()+path, nil)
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

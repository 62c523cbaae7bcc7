package enforcement

import (
	"context"
	"slices"
	sync "sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/platform"
)

const (
	sampleInterval = time.Second
	maxSampleCount = 600
)

// A latencyRecorder records the time from a commit to the acknowledgment of the last affected switch.
type latencyRecorder struct {
	histogram prometheus.Histogram

	mutex   sync.Mutex
	current []time.Duration // Since the last sample.
	samples []client.LatencySample
}

func newLatencyRecorder(registerer prometheus.Registerer) *latencyRecorder {
	return &latencyRecorder{histogram: promauto.With(registerer).NewHistogram(prometheus.HistogramOpts{
		Name:    "fabric_enforcement_latency_seconds",
		Help:    "Time from a commit until every affected switch has acknowledged it, however late.",
		Buckets: []float64{.001, .002, .005, .01, .02, .05, .1, .2, .5, 1, 2, 5, 10, 20, 60, 300},
	})}
}

func (r *latencyRecorder) record(latency time.Duration) {
	r.histogram.Observe(latency.Seconds())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current = append(r.current, latency)
}

func (r *latencyRecorder) run(ctx context.Context) {
	for ticks := time.Tick(sampleInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			r.takeSample()
		}
	}
}

func (r *latencyRecorder) takeSample() {
	r.mutex.Lock()
	latencies := r.current
	r.current = nil
	r.mutex.Unlock()

	sample := client.LatencySample{Time: time.Now(), ChangeCount: len(latencies)}
	if len(latencies) > 0 {
		slices.Sort(latencies)
		getPercentile := func(fraction float64) float64 { return platform.GetPercentile(latencies, fraction).Seconds() * 1000 }
		sample.P50Milliseconds, sample.P99Milliseconds, sample.MaxMilliseconds = getPercentile(0.5), getPercentile(0.99), getPercentile(1)
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	samples := append(r.samples, sample)
	r.samples = samples[max(0, len(samples)-maxSampleCount):]
}

// ListLatencySamples returns one sample for each second of the last ten minutes, oldest first.
func (t *Tracker) ListLatencySamples() []client.LatencySample {
	t.latency.mutex.Lock()
	defer t.latency.mutex.Unlock()
	return append([]client.LatencySample{}, t.latency.samples...)
}

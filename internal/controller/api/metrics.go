package api

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"norvale.example/fabric/internal/controller/admission"
)

type metrics struct {
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

func newMetrics(registerer prometheus.Registerer, scheduler *admission.Scheduler) metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_api_queued_transactions",
		Help: "Transactions that wait for admission to the commit pipeline.",
	}, func() float64 { return float64(scheduler.GetQueueLength()) })
	return metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fabric_api_requests_total",
			Help: "API requests by route and HTTP status.",
		}, []string{"route", "status"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "fabric_api_request_duration_seconds",
			Help:    "Duration of API requests by route, including any wait that the client requested.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}, []string{"route"}),
	}
}

// newRecorder resolves a route's labels once, so that a successful request needs no label lookup.
func (m metrics) newRecorder(routeID string) func(status int, duration time.Duration) {
	successes := m.requests.WithLabelValues(routeID, strconv.Itoa(http.StatusOK))
	durations := m.durations.WithLabelValues(routeID)
	return func(status int, duration time.Duration) {
		durations.Observe(duration.Seconds())
		if status == http.StatusOK {
			successes.Inc()
		} else {
			m.requests.WithLabelValues(routeID, strconv.Itoa(status)).Inc()
		}
	}
}

package acceptor

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	handshakes          prometheus.Counter
	refusals, evictions *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, a *Acceptor) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{
		handshakes: factory.NewCounter(prometheus.CounterOpts{
			Name: "fabric_acceptor_handshakes_total", Help: "Completed TLS handshakes with switches.",
		}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fabric_acceptor_refusals_total", Help: "Connections of switches that this replica refused.",
		}, []string{"reason"}),
		evictions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fabric_acceptor_evictions_total", Help: "Connections of switches that this replica closed to free a file descriptor.",
		}, []string{"class"}),
	}
	for _, reason := range []string{reasonOverloaded, reasonDescriptors, reasonStandby, reasonNotCurrent} {
		m.refusals.WithLabelValues(reason)
	}
	for index, name := range classNames {
		m.evictions.WithLabelValues(name)
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fabric_acceptor_connections", Help: "Open connections of switches.", ConstLabels: prometheus.Labels{"class": name},
		}, func() float64 {
			counts, _ := a.descriptors.getUsage()
			return float64(counts[index])
		})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_acceptor_stream_capacity", Help: "Switches that this replica can serve within its limit of open files.",
	}, func() float64 {
		_, capacity := a.descriptors.getUsage()
		return float64(capacity)
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_acceptor_queue_length", Help: "Handshakes and resyncs that wait for their turn.",
	}, func() float64 { return float64(a.slots.countWaiters() + a.processors.countWaiters()) })
	return m
}

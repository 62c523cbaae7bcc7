package reconciler

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	switches, standbys, streamLimit, deliveryDelay               prometheus.Gauge
	sentMessages, receivedMessages                               prometheus.Counter
	deltas, deltaBytes, acknowledgments                          prometheus.Counter
	resyncs, resyncEntries, resyncSentBytes, resyncReceivedBytes prometheus.Counter
	digestMismatches, queueOverflows, redirects                  prometheus.Counter
	resyncSegments                                               *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		switches: factory.NewGauge(prometheus.GaugeOpts{
			Name: "fabric_reconciler_switches", Help: "Switches that this replica serves.",
		}),
		standbys: factory.NewGauge(prometheus.GaugeOpts{
			Name: "fabric_reconciler_standby_connections", Help: "Switches that are ready to fail over to this replica without a handshake.",
		}),
		streamLimit: factory.NewGauge(prometheus.GaugeOpts{
			Name: "fabric_reconciler_switch_limit", Help: "Switches to which this replica limits itself because it is slower than the others, or 0.",
		}),
		deliveryDelay: factory.NewGauge(prometheus.GaugeOpts{
			Name: "fabric_reconciler_delivery_delay_seconds", Help: "Mean time that the deltas of the last 250 ms spent in queues.",
		}),
		sentMessages:     newCounter("fabric_reconciler_sent_messages_total", "Messages of all kinds sent to switches."),
		receivedMessages: newCounter("fabric_reconciler_received_messages_total", "Messages of all kinds received from switches."),
		deltas:           newCounter("fabric_reconciler_deltas_total", "Deltas sent, resyncs excluded."),
		deltaBytes:       newCounter("fabric_reconciler_delta_bytes_total", "Bytes of segment updates sent, resyncs excluded."),
		acknowledgments:  newCounter("fabric_reconciler_acknowledgments_total", "Acknowledgments received."),
		resyncs:          newCounter("fabric_reconciler_resyncs_total", "Resyncs sent."),
		resyncEntries:    newCounter("fabric_reconciler_resync_entries_total", "Entries that resyncs put or deleted."),
		resyncSentBytes:  newCounter("fabric_reconciler_resync_sent_bytes_total", "Bytes of hash requests and deltas sent for resyncs."),
		resyncReceivedBytes: newCounter("fabric_reconciler_resync_received_bytes_total",
			"Bytes of digests and entry hashes received for resyncs."),
		resyncSegments: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fabric_reconciler_resync_segments_total", Help: "Segments that resyncs added or changed, by the source of their updates.",
		}, []string{"source"}),
		digestMismatches: newCounter("fabric_reconciler_digest_mismatches_total",
			"Streams on which a switch reported that its table did not match its digest."),
		queueOverflows: newCounter("fabric_reconciler_queue_overflows_total",
			"Segments sent whole because the switch fell further behind than their update log reaches."),
		redirects: newCounter("fabric_reconciler_redirects_total", "Switches redirected to a replica with fewer switches."),
	}
}

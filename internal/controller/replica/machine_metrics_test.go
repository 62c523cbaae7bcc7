package replica

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent"
)

func TestGaugeCountsMachineFaultsByReason(t *testing.T) {
	registry := prometheus.NewRegistry()
	monitor := newMachineMonitor(&Replica{config: Config{Registerer: registry}})
	diverged, unregistered := intent.MachineFault{Reason: intent.ReasonDiverged}, intent.MachineFault{Reason: intent.ReasonUnregistered}
	monitor.published.Store(&MachineFaultList{Faults: []intent.MachineFault{unregistered, diverged, unregistered}})
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Equal(t, "fabric_unverified_machines", families[0].GetName())
	actual := map[string]float64{}
	for _, metric := range families[0].Metric {
		actual[metric.Label[0].GetValue()] = metric.Gauge.GetValue()
	}
	require.Equal(t, map[string]float64{"diverged": 1, "duplicate": 0, "unregistered": 2}, actual)
}

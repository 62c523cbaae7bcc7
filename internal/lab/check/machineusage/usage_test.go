package machineusage

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestSubtractReturnsMeansOfBusiestDevices(t *testing.T) {
	initial := Sample{
		time:           time.Unix(100, 0),
		cpu:            procfs.CPUStat{User: 50, Idle: 50},
		networkDevices: procfs.NetDev{"eth0": {TxPackets: 1000, TxBytes: 5000}},
		diskBusyTimes:  map[string]time.Duration{"vda": time.Minute},
	}
	final := Sample{
		time:           time.Unix(110, 0),
		cpu:            procfs.CPUStat{User: 60, Nice: 10, System: 5, SoftIRQ: 5, Steal: 20, Idle: 70, Iowait: 10},
		networkDevices: procfs.NetDev{"lo": {TxPackets: 1e9}, "eth0": {TxPackets: 3000, TxBytes: 9000}, "eth1": {TxPackets: 10}},
		diskBusyTimes:  map[string]time.Duration{"vda": time.Minute + 5*time.Second, "vdb": time.Second},
	}
	usage := final.Subtract(initial)
	require.Equal(t, Usage{UserCores: 2, KernelCores: 1, StolenCores: 2, IdleCores: 3, SentPacketRate: 200, SentByteRate: 400, DiskBusyShare: 0.5}, usage)
	require.InDelta(t, 0.25, usage.GetStealShare(), 1e-9)
	require.InDelta(t, 0.625, usage.GetBusyShare(), 1e-9)
	require.Zero(t, Usage{}.GetStealShare())
}

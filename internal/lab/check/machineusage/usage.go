// Package machineusage measures how busy a whole machine was during a period.
package machineusage

import (
	"errors"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// A Usage holds the means of one period. The four numbers of cores add up to the machine's.
type Usage struct {
	UserCores   float64 `json:"user_cores"`
	KernelCores float64 `json:"kernel_cores"`
	StolenCores float64 `json:"stolen_cores"`
	IdleCores   float64 `json:"idle_cores"`
	// SentPacketRate and SentByteRate are per second, and those of the busiest device other than loopback.
	SentPacketRate float64 `json:"sent_packets_per_second"`
	SentByteRate   float64 `json:"sent_bytes_per_second"`
	// DiskBusyShare is the share of the period in which the busiest block device had a request in progress.
	DiskBusyShare float64 `json:"disk_busy_share"`
}

// GetStealShare returns the share of CPU time that the hypervisor withheld.
func (u Usage) GetStealShare() float64 { return u.getShare(u.StolenCores) }

// GetBusyShare returns the share of CPU time that was not idle.
func (u Usage) GetBusyShare() float64 { return u.getShare(u.UserCores + u.KernelCores + u.StolenCores) }

func (u Usage) getShare(cores float64) float64 {
	if cores == 0 {
		return 0
	}
	return cores / (u.UserCores + u.KernelCores + u.StolenCores + u.IdleCores)
}

// A Sample holds the kernel's counters at one time.
type Sample struct {
	time           time.Time
	cpu            procfs.CPUStat
	networkDevices procfs.NetDev
	diskBusyTimes  map[string]time.Duration
}

// TakeSample reads the counters.
func TakeSample() (Sample, error) {
	processes, processesErr := procfs.NewDefaultFS()
	blockDevices, blockDevicesErr := blockdevice.NewDefaultFS()
	if err := errors.Join(processesErr, blockDevicesErr); err != nil {
		return Sample{}, err
	}
	statistics, statisticsErr := processes.Stat()
	networkDevices, networkErr := processes.NetDev()
	disks, disksErr := blockDevices.ProcDiskstats()
	sample := Sample{time.Now(), statistics.CPUTotal, networkDevices, map[string]time.Duration{}}
	for _, disk := range disks {
		sample.diskBusyTimes[disk.DeviceName] = time.Duration(disk.IOsTotalTicks) * time.Millisecond
	}
	return sample, errors.Join(statisticsErr, networkErr, disksErr)
}

// Subtract returns the usage between initial and s.
func (s Sample) Subtract(initial Sample) Usage {
	seconds := s.time.Sub(initial.time).Seconds()
	getCores := func(getSeconds func(procfs.CPUStat) float64) float64 {
		return (getSeconds(s.cpu) - getSeconds(initial.cpu)) / seconds
	}
	usage := Usage{
		UserCores:   getCores(func(t procfs.CPUStat) float64 { return t.User + t.Nice }),
		KernelCores: getCores(func(t procfs.CPUStat) float64 { return t.System + t.IRQ + t.SoftIRQ }),
		StolenCores: getCores(func(t procfs.CPUStat) float64 { return t.Steal }),
		IdleCores:   getCores(func(t procfs.CPUStat) float64 { return t.Idle + t.Iowait }),
	}
	for name, device := range s.networkDevices {
		if name != "lo" {
			usage.SentPacketRate = max(usage.SentPacketRate, (float64(device.TxPackets)-float64(initial.networkDevices[name].TxPackets))/seconds)
			usage.SentByteRate = max(usage.SentByteRate, (float64(device.TxBytes)-float64(initial.networkDevices[name].TxBytes))/seconds)
		}
	}
	for name, busyTime := range s.diskBusyTimes {
		usage.DiskBusyShare = max(usage.DiskBusyShare, (busyTime-initial.diskBusyTimes[name]).Seconds()/seconds)
	}
	return usage
}

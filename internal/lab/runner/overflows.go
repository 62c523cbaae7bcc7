package runner

import (
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"norvale.example/fabric/internal/lab/clock"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/history"
)

// An overflowMonitor records the packets that the kernel drops from full UDP sockets, so that the
// checker can tell them from packets that a switch dropped. It is safe for concurrent use.
type overflowMonitor struct {
	cluster *cluster.Cluster
	writer  *history.Writer

	mutex      sync.Mutex
	sampleTime time.Duration
	// totalOverflowCount covers the whole network namespace. dropCounts is keyed by socket inode.
	totalOverflowCount float64
	dropCounts         map[uint64]uint64
}

func newOverflowMonitor(c *cluster.Cluster, writer *history.Writer) *overflowMonitor {
	// An error recurs in recordOverflows.
	total, _ := readTotalOverflowCount()
	return &overflowMonitor{cluster: c, writer: writer, totalOverflowCount: total, dropCounts: map[uint64]uint64{}}
}

// recordOverflows records the drops since the last call. It lists the sockets, which is slow with
// thousands of switches, only if some socket has overflowed.
func (monitor *overflowMonitor) recordOverflows() error {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	interval := history.Interval{Start: monitor.sampleTime}
	monitor.sampleTime = clock.Now()
	total, err := readTotalOverflowCount()
	if err != nil || total == monitor.totalOverflowCount {
		return err
	}
	monitor.totalOverflowCount = total
	sockets, err := listUDPSockets()
	interval.End = clock.Now()
	hosts := monitor.mapSocketsToHosts()
	for _, socket := range sockets {
		ip, _ := netip.AddrFromSlice(socket.LocalAddr)
		host, isMonitored := hosts[netip.AddrPortFrom(ip, uint16(socket.LocalPort))]
		if previous := monitor.dropCounts[socket.Inode]; isMonitored && *socket.Drops > previous {
			monitor.dropCounts[socket.Inode] = *socket.Drops
			monitor.writer.AddRecord(history.Record{SocketOverflow: &history.SocketOverflow{Interval: interval, Host: host, DropCount: *socket.Drops - previous}})
		}
	}
	return err
}

func (monitor *overflowMonitor) mapSocketsToHosts() map[netip.AddrPort]int {
	hosts := map[netip.AddrPort]int{}
	for _, s := range monitor.cluster.Switches {
		if s.IsLocal {
			hosts[s.TunnelEndpoint.GetAddress()], hosts[s.SyntheticAddress], hosts[s.SyntheticPeerAddress] = s.Index, s.Index, history.AllHosts
		}
	}
	return hosts
}

func readTotalOverflowCount() (total float64, err error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	statistics, err := self.Snmp()
	if err != nil || statistics.Udp.RcvbufErrors == nil {
		return 0, fmt.Errorf("read RcvbufErrors of UDP from /proc/self/net/snmp: %w", err)
	}
	return *statistics.Udp.RcvbufErrors, nil
}

func listUDPSockets() (procfs.NetUDP, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	return fileSystem.NetUDP()
}

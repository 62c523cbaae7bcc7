package runner

import (
	"errors"
	"net/netip"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// udpStatisticsPattern matches the names and the values of the UDP counters in /proc/net/snmp.
var udpStatisticsPattern = regexp.MustCompile(`Udp: (.*)\nUdp: (.*)`)

// An overflowMonitor records the packets that the kernel drops from full UDP sockets, so that the
// checker can tell them from packets that a switch dropped. It is safe for concurrent use.
type overflowMonitor struct {
	cluster         *cluster.Cluster
	writer          *history.Writer
	includesDevices bool

	mutex      sync.Mutex
	sampleTime time.Duration
	totals     dropTotals
	// dropCounts is keyed by socket inode.
	dropCounts map[uint64]uint64
}

func newOverflowMonitor(c *cluster.Cluster, writer *history.Writer, includesDevices bool) *overflowMonitor {
	// An error recurs in recordOverflows.
	totals, _ := readDropTotals(includesDevices)
	return &overflowMonitor{cluster: c, writer: writer, includesDevices: includesDevices, totals: totals, dropCounts: map[uint64]uint64{}}
}

// recordOverflows records the drops since the last call. It lists the sockets, which is slow with
// thousands of switches, only if some socket has dropped a packet.
func (monitor *overflowMonitor) recordOverflows() error {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	interval := history.Interval{Start: monitor.sampleTime}
	monitor.sampleTime = clock.Now()
	previous := monitor.totals
	var err error
	if monitor.totals, err = readDropTotals(monitor.includesDevices); err != nil {
		return err
	}
	if count := monitor.totals.backlogDropCount - previous.backlogDropCount; monitor.totals.backlogDropCount > previous.backlogDropCount {
		interval.End = clock.Now()
		monitor.writer.AddRecord(history.Record{SocketOverflow: &history.SocketOverflow{Interval: interval, Host: history.AllHosts, DropCount: count}})
	}
	if monitor.totals.socketDropCount == previous.socketDropCount {
		return nil
	}
	sockets, err := listUDPSockets()
	interval.End = clock.Now()
	hosts := monitor.mapSocketsToHosts()
	for _, socket := range sockets {
		host, isMonitored := hosts[newSocketAddress(socket.LocalAddr, socket.LocalPort)]
		if previous := monitor.dropCounts[socket.Inode]; isMonitored && *socket.Drops > previous {
			monitor.dropCounts[socket.Inode] = *socket.Drops
			monitor.writer.AddRecord(history.Record{SocketOverflow: &history.SocketOverflow{Interval: interval, Host: host, DropCount: *socket.Drops - previous}})
		}
	}
	return err
}

// countQueuedBytes returns the memory that unread datagrams occupy in the monitored sockets.
func (monitor *overflowMonitor) countQueuedBytes() (byteCount uint64, err error) {
	sockets, err := listUDPSockets()
	hosts := monitor.mapSocketsToHosts()
	for _, socket := range sockets {
		if _, isMonitored := hosts[newSocketAddress(socket.LocalAddr, socket.LocalPort)]; isMonitored {
			byteCount += socket.RxQueue
		}
	}
	return byteCount, err
}

func newSocketAddress(ip []byte, port uint64) netip.AddrPort {
	address, _ := netip.AddrFromSlice(ip)
	return netip.AddrPortFrom(address, uint16(port))
}

func (monitor *overflowMonitor) mapSocketsToHosts() map[netip.AddrPort]int {
	hosts := map[netip.AddrPort]int{}
	for _, s := range monitor.cluster.Switches {
		if s.IsLocal && !s.IsEmulated {
			hosts[s.TunnelEndpoint.GetAddress()], hosts[s.SyntheticAddress], hosts[s.SyntheticPeerAddress] = s.Index, s.Index, history.AllHosts
		}
	}
	return hosts
}

// dropTotals counts the drops of all UDP sockets, and of the kernel's queues that packets to any of them pass.
type dropTotals struct{ socketDropCount, backlogDropCount uint64 }

// includesDevices is for a shard whose tunnel packets leave through a device. One machine uses only loopback.
func readDropTotals(includesDevices bool) (totals dropTotals, err error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return totals, err
	}
	processors, err := fileSystem.NetSoftnetStat()
	for _, processor := range processors {
		totals.backlogDropCount += uint64(processor.Dropped)
	}
	var deviceErr error
	if includesDevices {
		var devices procfs.NetDev
		devices, deviceErr = fileSystem.NetDev()
		totals.backlogDropCount += devices.Total().TxDropped
	}
	// InErrors would also count the packets that partitions drop, and procfs lacks MemErrors.
	statistics, statisticsErr := os.ReadFile("/proc/net/snmp")
	if match := udpStatisticsPattern.FindStringSubmatch(string(statistics)); match != nil {
		values := strings.Fields(match[2])
		for index, name := range strings.Fields(match[1]) {
			if count, _ := strconv.ParseUint(values[index], 10, 64); name == "RcvbufErrors" || name == "MemErrors" {
				totals.socketDropCount += count
			}
		}
	}
	return totals, errors.Join(err, deviceErr, statisticsErr)
}

func listUDPSockets() (procfs.NetUDP, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	return fileSystem.NetUDP()
}

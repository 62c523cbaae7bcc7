package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/lab/check/machineusage"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/lab/workload/jsonlines"
)

// UnknownPacket is the Delivery.Packet, in a History, of a packet that no shard injected.
const UnknownPacket PacketID = math.MaxUint64

// A History is the merged history of all shards of a run. Times are offsets from at_ms=0.
// Injection.Flow is an index in Flows, and Delivery.Packet is an index in Injections.
type History struct {
	Workload *workload.Workload
	Manifest Manifest             // Of shard 0, with all EmulatedHosts and the total LostReportCount.
	Machines []machineusage.Usage // By shard index.
	// ClockError bounds the error of the difference between times recorded by two shards.
	ClockError time.Duration

	Transactions    []Transaction
	StaleBatches    []StaleBatch
	PortIdentities  []PortIdentity
	Reads           []Read
	Enforcements    []Enforcement
	HostLists       []HostList
	StatusReads     []StatusRead
	Handshakes      []Handshake
	Resyncs         []Resync
	Faults          []Fault
	SocketOverflows []SocketOverflow
	OverloadDrops   []OverloadDrops
	Tables          []Table
	Usages          []Usage
	CPUSamples      []CPUSample
	Counters        []Counters
	Failures        []Failure
	Memory          []Memory
	BackgroundWork  []BackgroundWork

	UnrecordedCommits []UnrecordedCommits

	Flows      []Flow
	Injections []Injection
	Deliveries []Delivery
	Applied    []Applied
}

type shard struct {
	Manifest
	directory string
}

// Load reads and merges the histories in the output directories of all shards of a run, in any order.
func Load(outputDirectories ...string) (*History, error) {
	shards, err := loadManifests(outputDirectories)
	if err != nil {
		return nil, err
	}
	h := &History{Manifest: shards[0].Manifest}
	h.Manifest.End -= h.Manifest.Origin
	var group errgroup.Group
	group.Go(func() (err error) {
		h.Workload, err = workload.Load(filepath.Join(shards[0].directory, workloadDirectory))
		return err
	})
	group.Go(func() error { return decodeFiles(shards, recordFile, h.addRecords) })
	firstInjections := []int{0}
	group.Go(func() error {
		return decodeFiles(shards, packetFile, func(data []byte, origin time.Duration) error {
			err := h.addPackets(data, origin)
			firstInjections = append(firstInjections, len(h.Injections))
			return err
		})
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, s := range shards[1:] {
		h.ClockError = max(h.ClockError, 2*s.ClockError)
		h.Manifest.EmulatedHosts = append(h.Manifest.EmulatedHosts, s.EmulatedHosts...)
		h.Manifest.LostReportCount += s.LostReportCount
	}
	for _, s := range shards {
		h.Machines = append(h.Machines, s.Machine)
	}
	for index := range h.Deliveries {
		h.Deliveries[index].Packet = resolvePacket(h.Deliveries[index].Packet, firstInjections)
	}
	return h, h.validateIndexes()
}

// resolvePacket converts id to an index in the merged injections. Those of shard i are at
// firstInjections[i] <= index < firstInjections[i+1].
func resolvePacket(id PacketID, firstInjections []int) PacketID {
	shardIndex, sequence := int(id>>sequenceBits), int(id&(1<<sequenceBits-1))
	if shardIndex+1 >= len(firstInjections) || firstInjections[shardIndex]+sequence >= firstInjections[shardIndex+1] {
		return UnknownPacket
	}
	return PacketID(firstInjections[shardIndex] + sequence)
}

func loadManifests(directories []string) ([]shard, error) {
	if len(directories) == 0 {
		return nil, errors.New("no history directory given")
	}
	shards := make([]shard, len(directories))
	for index, directory := range directories {
		data, err := os.ReadFile(filepath.Join(directory, manifestFile))
		if err != nil {
			return nil, fmt.Errorf("%s has no complete history: %w", directory, err)
		}
		shards[index].directory = directory
		if err := json.Unmarshal(data, &shards[index].Manifest); err != nil {
			return nil, fmt.Errorf("%s: %w", filepath.Join(directory, manifestFile), err)
		}
		if version := shards[index].FormatVersion; version != FormatVersion {
			return nil, fmt.Errorf("%s: format_version=%d, expected %d", directory, version, FormatVersion)
		}
	}
	slices.SortFunc(shards, func(a, b shard) int { return a.ShardIndex - b.ShardIndex })
	for index, s := range shards {
		if s.ShardIndex != index || s.ShardCount != len(shards) {
			return nil, fmt.Errorf("%s is shard %d of %d, but the %d directories given do not hold each shard once",
				s.directory, s.ShardIndex, s.ShardCount, len(shards))
		}
	}
	return shards, nil
}

func decodeFiles(shards []shard, name string, decode func(data []byte, origin time.Duration) error) error {
	for _, s := range shards {
		path := filepath.Join(s.directory, name)
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := decode(data, s.Origin); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func (h *History) addRecords(data []byte, origin time.Duration) error {
	records, err := jsonlines.Decode[Record](data, json.Unmarshal)
	if err != nil {
		return err
	}
	for _, record := range records {
		if record.Transaction != nil {
			for index := range record.Transaction.Attempts {
				record.Transaction.Attempts[index].subtractOrigin(origin)
			}
		}
		appendRecord(&h.Transactions, record.Transaction, origin)
		appendRecord(&h.StaleBatches, record.StaleBatch, origin)
		appendRecord(&h.PortIdentities, record.PortIdentity, origin)
		appendRecord(&h.Reads, record.Read, origin)
		appendRecord(&h.Enforcements, record.Enforcement, origin)
		appendRecord(&h.HostLists, record.HostList, origin)
		appendRecord(&h.StatusReads, record.StatusRead, origin)
		appendRecord(&h.Handshakes, record.Handshake, origin)
		appendRecord(&h.Resyncs, record.Resync, origin)
		appendRecord(&h.Faults, record.Fault, origin)
		appendRecord(&h.SocketOverflows, record.SocketOverflow, origin)
		appendRecord(&h.OverloadDrops, record.OverloadDrops, origin)
		appendRecord(&h.Tables, record.Table, origin)
		appendRecord(&h.Usages, record.Usage, origin)
		appendRecord(&h.Counters, record.Counters, origin)
		appendRecord(&h.Failures, record.Failure, origin)
		appendRecord(&h.CPUSamples, record.CPUSample, origin)
		appendRecord(&h.Memory, record.Memory, origin)
		appendRecord(&h.BackgroundWork, record.BackgroundWork, origin)
		appendRecord(&h.UnrecordedCommits, record.UnrecordedCommits, origin)
	}
	return nil
}

func appendRecord[T any](records *[]T, record *T, origin time.Duration) {
	if record == nil {
		return
	}
	if timed, ok := any(record).(interface{ subtractOrigin(time.Duration) }); ok {
		timed.subtractOrigin(origin)
	}
	*records = append(*records, *record)
}

// validateIndexes checks the host and replica indexes by which the checker indexes slices.
func (h *History) validateIndexes() error {
	var err error
	checkIndex := func(kind string, index, count int) {
		if index < 0 || index >= count {
			err = fmt.Errorf("history refers to %s index %d, expected 0 to %d", kind, index, count-1)
		}
	}
	checkHost := func(index int) { checkIndex("host", index, len(h.Workload.Topology.Hosts)) }
	checkHostVersions := func(versions []HostVersion) {
		for _, version := range versions {
			checkHost(version.Host)
		}
	}
	for _, fault := range h.Faults {
		if fault.IsReplica {
			checkIndex("replica", fault.Node, h.Manifest.ReplicaCount+h.Manifest.RelayCount)
		} else {
			checkHost(fault.Node)
		}
	}
	for _, enforcement := range h.Enforcements {
		checkHostVersions(enforcement.Pending)
	}
	for _, list := range h.HostLists {
		checkHostVersions(list.Hosts)
	}
	for _, host := range h.Manifest.EmulatedHosts {
		checkHost(host)
	}
	for _, handshake := range h.Handshakes {
		checkHost(handshake.Host)
	}
	for _, resync := range h.Resyncs {
		checkHost(resync.Host)
	}
	for _, table := range h.Tables {
		checkHost(table.Host)
	}
	for index := range h.Flows {
		checkHost(int(h.Flows[index].Host))
	}
	for index := range h.Deliveries {
		checkHost(int(h.Deliveries[index].Host))
	}
	for _, applied := range h.Applied {
		checkHost(int(applied.Host))
	}
	return err
}

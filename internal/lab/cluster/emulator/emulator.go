// Package emulator runs thousands of hosts in one process. Each runs the product's agent over its own TLS connections, and
// verifies every digest. They share their segments, keep their stores in memory and forward no packets.
//
// The lab starts the process, which calls Serve, and controls it with a Client over an inherited socket.
//
// Invariants:
//   - After a call that stops a host has returned, that host sends, stores and publishes nothing.
//   - After a call that pauses a host has returned, its agent gets no further input.
//   - Every publication is recorded, with the time on the lab's clock.
package emulator

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"net/rpc"
	"runtime"
	"runtime/debug"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/partition"
	"norvale.example/fabric/internal/lab/workload/parallel"
	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
)

const (
	// MaxHostCount leaves each host of a process five descriptors, within a limit of 20,000.
	MaxHostCount = 3750
	// gcPercent trades memory for CPU time, which the emulator shares with the replicas.
	gcPercent   = 300
	serviceName = "Emulator"
)

// Config describes the hosts of one process.
type Config struct {
	AuthorityPEM, AuthorityKeyPEM []byte
	// ReplicaAddresses are the stream addresses, by replica index.
	ReplicaAddresses []string
	Hosts            []HostConfig
	// UnixOffset is the lab's clock.GetUnixOffset.
	UnixOffset time.Duration
}

// A HostConfig identifies a host.
type HostConfig struct {
	Index    int // In the workload's topology.
	Identity pki.Identity
}

// Conditions are everything that the lab controls of one host.
type Conditions struct {
	IsRunning bool
	// TunnelAddress and ErasesStore apply when the host starts.
	TunnelAddress netip.AddrPort
	ErasesStore   bool

	IsPaused, IsNotReading, IsDiskFull bool
	SyncDelay, ClockOffset             time.Duration
	Partition                          partition.Direction
}

// Records are the observations since the previous Client.TakeRecords.
type Records struct {
	Applied    []history.Applied
	Handshakes []history.Handshake
}

// ConditionsRequest is the argument of Service.SetConditions.
type ConditionsRequest struct {
	HostIndex  int
	Conditions Conditions
}

// A Service holds the hosts of this process. Its exported methods are those that package rpc serves.
type Service struct {
	logger     *slog.Logger
	cache      flowtable.SegmentCache
	processors processorPool
	// Configure sets the remaining fields, and precedes all other calls.
	replicaAddresses []string
	hosts            map[int]*host
	// clockOffset is the lab's time minus this process's.
	clockOffset time.Duration
}

// Serve answers the calls of a Client on connection, until that is closed or ctx ends.
func Serve(ctx context.Context, connection io.ReadWriteCloser, logger *slog.Logger) error {
	debug.SetGCPercent(gcPercent)
	daemon.RequestHugePages() // Each delta reads the cold state of another host.
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, &Service{logger: logger, processors: newProcessorPool()}); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		server.ServeConn(connection)
	}()
	<-ctx.Done()
	return nil
}

// Configure issues the credentials of the hosts. None of them runs yet.
func (s *Service) Configure(config Config, _ *struct{}) error {
	authority, err := pki.ParseAuthority(config.AuthorityPEM, config.AuthorityKeyPEM)
	if err != nil {
		return err
	}
	s.replicaAddresses, s.hosts, s.clockOffset = config.ReplicaAddresses, map[int]*host{}, clock.GetUnixOffset()-config.UnixOffset
	for _, hostConfig := range config.Hosts {
		s.hosts[hostConfig.Index] = newHost(s, hostConfig)
	}
	return parallel.ForEach(len(config.Hosts), func(index int) error {
		h := s.hosts[config.Hosts[index].Index]
		bundle, err := authority.Issue(pki.Subject{Identity: h.Identity})
		if err != nil {
			return fmt.Errorf("issue a certificate for %s: %w", h.Identity.Name, err)
		}
		h.credentials, err = bundle.Parse()
		return err
	})
}

// SetConditions starts, stops or impairs a host.
func (s *Service) SetConditions(request ConditionsRequest, _ *struct{}) error {
	return s.hosts[request.HostIndex].setConditions(request.Conditions)
}

// WaitForResync returns once a running host has synchronized since its start, or has stopped.
func (s *Service) WaitForResync(hostIndex int, _ *struct{}) error {
	if current := s.hosts[hostIndex].getInstance(); current != nil {
		select {
		case <-current.isSynchronized:
		case <-current.ctx.Done():
		}
	}
	return nil
}

// TakeRecords returns and clears the records of all hosts.
func (s *Service) TakeRecords(_ struct{}, records *Records) error {
	for _, h := range s.hosts {
		h.moveRecords(records)
	}
	return nil
}

// CollectGarbage runs a collection, and touches the pages up to the heap's next goal. On a virtual machine, their first use was a
// tenth of an emulator's time in a cold start.
func (s *Service) CollectGarbage(struct{}, *struct{}) error {
	const chunkSize = 1 << 20
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	chunks := make([][]byte, (statistics.NextGC-statistics.HeapAlloc)/chunkSize)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for index := range chunks {
		chunks[index] = bytes.Repeat([]byte{1}, chunkSize)
	}
	runtime.GC()
	return nil
}

func (s *Service) getLabTime() time.Duration { return clock.Now() + s.clockOffset }

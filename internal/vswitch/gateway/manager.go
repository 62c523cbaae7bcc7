// Package gateway attaches a gateway's switch to its host: the TUN device, the routes of the address pools, and the watchdog.
// A routing daemon announces those routes. The packets themselves are the job of package datapath.
//
// Invariants:
//   - The pools are routed to the device only while the workers run and the underlay works. The process's end, and
//     silenceTimeout without either, remove the routes.
//   - Hosts are told to send to the gateway only while the kernel also has a route to the outside.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go4.org/netipx"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

const (
	// CheckInterval is the time between two heartbeats, and between two calls of Config.CheckUnderlay.
	CheckInterval = 100 * time.Millisecond
	// silenceTimeout leaves half of the permitted outage of 1.5 s to the routing daemon and the router.
	silenceTimeout = 750 * time.Millisecond
	// drainTime lets each host that sends learn that the gateway stops.
	drainTime = 250 * time.Millisecond
)

var (
	errStarting = errors.New("the gateway is starting")
	errStalled  = errors.New("a worker has stalled")
	errIsolated = errors.New("no host and no other gateway answers on the underlay")
)

// An Attachment is what the workers need of the host. It is immutable.
type Attachment struct {
	// Worker i reads and writes Queues[i].
	Queues []*netio.TAP
	// Protected has the addresses that are no outside peer of any guest.
	Protected *netipx.IPSet
}

// Config configures a Manager. Its functions must be safe for concurrent use.
type Config struct {
	TunnelAddress netip.Addr
	// ProtectedCIDRs extends Attachment.Protected.
	ProtectedCIDRs []netip.Prefix
	// WatchdogCommand starts a process that calls RunWatchdog with its standard input.
	WatchdogCommand []string
	// Pollers has one element per worker. Each reports its queue with Token.
	Pollers []*netio.Poller
	Token   uint64
	// SetAttachment returns once no worker uses the previous value. nil stops the gateway's forwarding.
	SetAttachment func(*Attachment)
	// SetServing sets what the switch answers to the probes of hosts.
	SetServing func(bool)
	// CheckWorkers reports whether every worker has run since its last true result.
	CheckWorkers func() bool
	// CheckUnderlay reports whether the underlay has been seen to work since its last call.
	CheckUnderlay   func(context.Context) bool
	HasOtherGateway func() bool
	Logger          *slog.Logger
}

// A Manager keeps the host's state in line with the switch's role. It is safe for concurrent use.
type Manager struct {
	config Config
	// changed is raised after each change of the role, the pools, the switch's health, or the host's devices and routes.
	changed chan struct{}
	// queueDropCount is updated at least once a second.
	queueDropCount atomic.Uint64

	mutex     sync.Mutex
	isGateway bool
	pools     []netip.Prefix
	// healthError says why the routes must be withdrawn. status is the outcome of the last update of the host.
	healthError, status error
}

// NewManager starts no goroutine.
func NewManager(config Config) *Manager {
	return &Manager{config: config, changed: make(chan struct{}, 1), status: errStarting}
}

// SetRole says whether the host is a gateway, and for which pools. It does not block.
func (m *Manager) SetRole(isGateway bool, pools []netip.Prefix) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isGateway != m.isGateway || !slices.Equal(pools, m.pools) {
		m.isGateway, m.pools = isGateway, pools
		daemon.SendSignal(m.changed)
	}
}

// Check returns why a gateway does not carry its share of the traffic. It returns nil on any other host.
func (m *Manager) Check() (isGateway bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isGateway {
		return false, nil
	}
	return true, m.status
}

// CountQueueDrops returns the number of packets that the kernel has dropped because a queue of the device was full.
func (m *Manager) CountQueueDrops() uint64 { return m.queueDropCount.Load() }

// Run follows SetRole until ctx ends. The workers must run until it returns. It costs nothing while the host is no gateway.
func (m *Manager) Run(ctx context.Context) {
	for ctx.Err() == nil {
		m.setHealth(errStarting)
		for isGateway := false; !isGateway; isGateway, _ = m.Check() {
			select {
			case <-ctx.Done():
				return
			case <-m.changed:
			}
		}
		m.runGateway(ctx)
	}
}

// runGateway returns when ctx or the role ends.
func (m *Manager) runGateway(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The heartbeats have their own goroutine, because the kernel can delay a netlink request for seconds.
	group.Go(func() { m.watchHealth(ctx) })
	group.Go(func() {
		if err := netio.WatchRoutes(ctx, func() { daemon.SendSignal(m.changed) }); err != nil {
			m.config.Logger.Error("the gateway notices changes of routes only once a second", "error", err)
		}
	})
	host := hostState{config: &m.config}
	defer host.detach()
	defer m.setStatus(errStarting)
	for {
		m.mutex.Lock()
		isGateway, pools, healthErr := m.isGateway, m.pools, m.healthError
		m.mutex.Unlock()
		if !isGateway {
			return
		}
		m.setStatus(errors.Join(healthErr, host.update(pools, healthErr == nil)))
		if host.device != nil {
			m.queueDropCount.Add(host.device.takeDropCount())
		}
		select {
		case <-ctx.Done():
			m.drain(&host)
			return
		case <-m.changed:
		case <-time.After(time.Second): // For a failed update, and for settings whose changes the kernel does not report.
		}
	}
}

// drain moves the traffic to other gateways while this one still forwards, so that an orderly stop loses next to nothing.
func (m *Manager) drain(host *hostState) {
	if m.config.HasOtherGateway() {
		m.config.SetServing(false)
		_ = host.update(nil, true) // The routes also go with the device.
		time.Sleep(drainTime)
	}
}

// watchHealth sends the heartbeats, and sets healthError.
func (m *Manager) watchHealth(ctx context.Context) {
	var watchdog *watchdogProcess
	var ranAt, connectedAt time.Time
	startedAt := time.Now()
	for ticks := time.Tick(CheckInterval); ; {
		var err error
		if watchdog == nil {
			watchdog, err = startWatchdog(m.config.WatchdogCommand)
		}
		if err == nil && m.config.CheckWorkers() {
			ranAt, err = time.Now(), watchdog.sendHeartbeat()
		}
		if m.config.CheckUnderlay(ctx) {
			connectedAt = time.Now()
		}
		switch {
		case err != nil && watchdog != nil:
			m.config.Logger.Error("restarting the gateway's watchdog", "error", err)
			watchdog.stop()
			watchdog = nil
		case err != nil:
			m.setHealth(err)
		case connectedAt.IsZero() && time.Since(startedAt) < silenceTimeout:
		case time.Since(ranAt) > silenceTimeout-CheckInterval: // Earlier than the watchdog, whose action an update would undo.
			m.setHealth(errStalled)
		case time.Since(connectedAt) > silenceTimeout:
			m.setHealth(errIsolated)
		default:
			m.setHealth(nil)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			if watchdog != nil {
				watchdog.stop()
			}
			return
		}
	}
}

func (m *Manager) setHealth(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !isSameError(err, m.healthError) {
		m.healthError = err
		daemon.SendSignal(m.changed)
	}
}

// setStatus logs each change.
func (m *Manager) setStatus(err error) {
	m.config.SetServing(err == nil)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case isSameError(err, m.status) || isSameError(err, errStarting):
	case err == nil:
		m.config.Logger.Info("the gateway forwards")
	default:
		m.config.Logger.Warn("the gateway does not forward", "error", err)
	}
	m.status = err
}

func isSameError(a, b error) bool { return fmt.Sprint(a) == fmt.Sprint(b) }

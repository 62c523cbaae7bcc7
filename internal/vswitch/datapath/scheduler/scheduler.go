// Package scheduler shares one worker's time and queue memory among tenants, and then among each tenant's ports.
//
// Both levels use start-time fair queueing. The caller measures the time that it spends on a port, and
// charges it. The port with the least charged time, of the tenant with the least, is served next.
//
// Invariants:
//   - Tenants that have work get equal time, whatever their number of ports and the cost of their frames.
//   - An idle tenant or port accumulates no credit.
//   - The frames of one port keep their order.
//   - Queues hold at most MaxPortQueueSize bytes for one port, and MaxQueueSize in total.
//
// The package reads no clock. Times are offsets from any fixed instant. Nothing is safe for concurrent use.
package scheduler

import (
	"slices"
	"time"
)

const (
	// Quantum is the time for which a port is served before the next one is selected.
	Quantum = 250 * time.Microsecond
	// maxCharge bounds what a port pays if the thread is descheduled while it serves the port.
	maxCharge = 4 * Quantum
)

type tenant struct {
	share
	id        uint64
	portCount int
	// readyPorts have frames that are not delayed, or a readable device.
	readyPorts fairQueue[*Port]
	// queuedPorts have frames.
	queuedPorts memoryGroup[*Port]
	memoryUse
}

// A Port is one source of frames.
type Port struct {
	// Owner is the value given to AddPort.
	Owner any

	share
	memoryUse
	tenant     *tenant
	head, tail *chunk
	isReadable bool
	// hasOverflowed is set from an overflow until the queue is empty.
	hasOverflowed bool
	// If isDelayed, the port's frames wait until dueTime.
	isDelayed bool
	dueTime   time.Duration
}

// IsReadable reports whether the port's device may have frames.
func (p *Port) IsReadable() bool { return p.isReadable }

// IsIdle reports whether the scheduler holds no reference to the port.
func (p *Port) IsIdle() bool { return !p.isReady && !p.isDelayed && p.head == nil }

// A Scheduler selects the port that a worker serves next.
type Scheduler struct {
	tenants       map[uint64]*tenant
	readyTenants  fairQueue[*tenant]
	queuedTenants memoryGroup[*tenant]
	delayedPorts  []*Port
	chunks        chunkPool
}

// New returns a Scheduler without ports.
func New() *Scheduler { return &Scheduler{tenants: make(map[uint64]*tenant)} }

// AddPort returns a new, idle port of tenant 0.
func (s *Scheduler) AddPort(owner any) *Port {
	return &Port{Owner: owner, tenant: s.acquireTenant(0)}
}

// SetTenant moves port, with its frames, to a tenant.
func (s *Scheduler) SetTenant(port *Port, tenantID uint64) {
	if port.tenant.id == tenantID {
		return
	}
	isReady, queueSize := port.isReady, port.queueSize
	s.setReady(port, false)
	s.addQueueSize(port, -queueSize)
	s.RemovePort(port)
	port.tenant, port.startTime = s.acquireTenant(tenantID), 0
	s.addQueueSize(port, queueSize)
	s.setReady(port, isReady)
}

func (s *Scheduler) acquireTenant(tenantID uint64) *tenant {
	found := s.tenants[tenantID]
	if found == nil {
		found = &tenant{id: tenantID}
		s.tenants[tenantID] = found
	}
	found.portCount++
	return found
}

// RemovePort releases an idle port.
func (s *Scheduler) RemovePort(port *Port) {
	port.tenant.portCount--
	if port.tenant.portCount == 0 {
		delete(s.tenants, port.tenant.id)
	}
}

// SetReadable records whether the device of port may have frames. After false, the caller must call Charge.
func (s *Scheduler) SetReadable(port *Port, isReadable bool) {
	port.isReadable = isReadable
	if isReadable {
		s.setReady(port, true)
	}
}

// CanBypass reports whether a frame of port may be processed at once, without a copy to its queue.
func (s *Scheduler) CanBypass(port *Port) bool {
	return port.head == nil && !port.tenant.isReady && s.readyTenants.getLead(port.tenant) < Quantum
}

// SelectPort returns the port to serve next, or nil if none is ready. The caller must then call Charge.
func (s *Scheduler) SelectPort() *Port {
	if !s.HasReadyPort() {
		return nil
	}
	return s.readyTenants.selectMember().readyPorts.selectMember()
}

// HasReadyPort reports whether SelectPort would return a port.
func (s *Scheduler) HasReadyPort() bool { return s.readyTenants.Len() > 0 }

// Charge records that the worker has spent elapsed on port. It invalidates the data of all dequeued frames.
func (s *Scheduler) Charge(port *Port, elapsed time.Duration) {
	elapsed = min(elapsed, maxCharge)
	port.tenant.readyPorts.charge(port, elapsed)
	s.readyTenants.charge(port.tenant, elapsed)
	s.updatePort(port)
	s.chunks.recycleChunks()
}

// DelayPort makes the frames of port wait until dueTime > 0. The caller must then call Charge.
func (s *Scheduler) DelayPort(port *Port, dueTime time.Duration) {
	if !port.isDelayed {
		s.delayedPorts = append(s.delayedPorts, port)
	}
	port.isDelayed, port.dueTime = true, dueTime
}

// ReleaseDelayedPorts ends the delays that are due. It returns the next due time, or 0 if there is none.
func (s *Scheduler) ReleaseDelayedPorts(now time.Duration) (nextDueTime time.Duration) {
	s.delayedPorts = slices.DeleteFunc(s.delayedPorts, func(port *Port) bool {
		port.isDelayed = port.dueTime > now
		s.updatePort(port)
		if port.isDelayed && (nextDueTime == 0 || port.dueTime < nextDueTime) {
			nextDueTime = port.dueTime
		}
		return !port.isDelayed
	})
	return nextDueTime
}

func (s *Scheduler) updatePort(port *Port) {
	s.setReady(port, port.isReadable || port.head != nil && !port.isDelayed)
}

func (s *Scheduler) setReady(port *Port, isReady bool) {
	if port.isReady != isReady {
		port.tenant.readyPorts.setReady(port, isReady)
		s.readyTenants.setReady(port.tenant, port.tenant.readyPorts.Len() > 0)
	}
}

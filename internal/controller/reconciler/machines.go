package reconciler

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/netip"
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/protocol"
)

// A Registration is the relation of a dialing machine to the hosts of a state.
type Registration int

const (
	// Registered machines receive their host's table.
	Registered Registration = iota
	// Retired machines were declared stopped after they had received their table. They receive an empty one.
	Retired
	// RetiredIfCurrent machines have a table that is ahead of the state, so a later version may have registered them again.
	RetiredIfCurrent
	// Forgotten machines may have been registered by a discarded version. They keep their table, and every version awaits them.
	Forgotten
	// Unregistered covers all other machines. They are refused and keep their table.
	Unregistered
)

var errRegistrationChanged = errors.New("the machine's registration has changed")

func (s *session) newMachineFault(reason string, installedVersion uint64) intent.MachineFault {
	return intent.MachineFault{Machine: s.getMachine(), HostName: s.host.Name, Reason: reason, InstalledVersion: installedVersion}
}

// admitUnregistered answers a machine that a current state does not register. It returns nil to keep the stream open.
// hasForeignTable means that the acknowledgments of the registered host do not describe the machine's table.
func (s *session) admitUnregistered(hello *protocol.Hello, hasForeignTable bool, refusal error) error {
	d, source := s.shard, s.reconciler.config.Source
	registration := source.GetRegistration(s.getMachine(), hello)
	if registration == Retired || registration == RetiredIfCurrent {
		return s.sendEmptyTable(hello)
	}
	if registration == Forgotten || hasForeignTable {
		source.ReportMachineFault(s.newMachineFault(intent.ReasonUnregistered, hello.Version))
	}
	if registration != Forgotten || s.checkCertificate(wallclock.Now()) != nil {
		return refusal
	}
	d.mutex.Lock()
	if previous := d.forgotten[s.getMachine()]; previous != nil {
		d.closeSession(previous, errReplaced)
	}
	s.hello, s.isHeld = hello, true
	d.forgotten[s.getMachine()] = s
	d.mutex.Unlock()
	s.startLivenessChecks()
	s.send(&protocol.ReplicaMessage{Hold: &protocol.Hold{Reason: refusal.Error()}})
	s.sendReplicaList()
	return nil
}

// sendEmptyTable stops a retired machine from forwarding. It returns the error that ends the stream.
func (s *session) sendEmptyTable(hello *protocol.Hello) error {
	refusal := fmt.Errorf("%w: name=%q id=%d: the machine at %s was declared stopped",
		errNotRegistered, s.host.Name, s.host.ID, s.tunnelAddress)
	if len(hello.Segments) == 0 {
		return refusal
	}
	var empty Target
	err := s.reconciler.config.Source.ReadTarget(s.host.ID, func(target Target) error {
		empty.Version = max(target.Version, hello.Version+1)
		return hello.CheckFormats()
	})
	if err == nil {
		s.startLivenessChecks()
		err = s.sendDifference(hello, empty, nil)
	}
	// Closing before the acknowledgment could reset the connection while the delta is unread.
	var message *protocol.SwitchMessage
	for err == nil && message.GetAcknowledgment() == nil {
		message, err = s.receiveMessage()
	}
	return errors.Join(refusal, err)
}

// SetMachineFaults replaces the committed machine faults. The caller serializes it with Publish.
func (r *Reconciler) SetMachineFaults(faults []intent.MachineFault) {
	byHostID := map[uint64][]intent.MachineFault{}
	for _, fault := range faults {
		if fault.Reason != intent.ReasonUnregistered {
			byHostID[fault.HostID] = append(byHostID[fault.HostID], fault)
		}
	}
	for d := range r.lockEachShard() {
		for hostID := range d.faults { // Replies from before an enrollment must not bring its machine fault back.
			if history := d.processes[hostID]; history != nil && len(byHostID[hostID]) == 0 {
				history.processIDs, history.arrivalTime = nil, time.Now()
				history.lastResponse = processResponse{arrivalTime: history.arrivalTime}
			}
		}
		d.faults = byHostID
	}
}

// CheckForgottenMachines closes the streams of the machines that are no longer Forgotten, so that they dial again.
func (r *Reconciler) CheckForgottenMachines() {
	hellos := map[*session]*protocol.Hello{}
	for d := range r.lockEachShard() {
		for _, s := range d.forgotten {
			hellos[s] = s.hello
		}
	}
	for s, hello := range hellos {
		if r.config.Source.GetRegistration(s.getMachine(), hello) != Forgotten {
			s.cancel(errRegistrationChanged)
		}
	}
}

// SwitchAttributes holds what a switch reports about its machine.
type SwitchAttributes struct {
	intent.Machine
	ProcessID               uint64
	HasPrivilegedTunnelPort bool
	TunnelMTU               uint32 // 0 if unknown.
	// Installation has the version of the last acknowledgment that counts, or 0.
	Installation intent.Installation
}

// ListSynchronizedSwitches returns the switches that have applied a resync from this replica and still answer.
func (r *Reconciler) ListSynchronizedSwitches() (switches []SwitchAttributes) {
	for d := range r.lockEachShard() {
		switches = appendAttributes(slices.Grow(switches, len(d.attached)), maps.Values(d.attached))
	}
	return switches
}

// TakeChangedSwitches is ListSynchronizedSwitches for the switches that have synchronized or reported another MTU since its last call.
func (r *Reconciler) TakeChangedSwitches() (switches []SwitchAttributes) {
	for d := range r.lockEachShard() {
		switches = appendAttributes(switches, maps.Keys(d.changedSwitches))
		clear(d.changedSwitches)
	}
	return switches
}

func appendAttributes(switches []SwitchAttributes, sessions iter.Seq[*session]) []SwitchAttributes {
	for s := range sessions {
		if s.isSynchronized && s.state >= enforcement.StreamState_APPLYING {
			installation := intent.Installation{ID: s.installationID, Version: s.acknowledgedVersion}
			switches = append(switches, SwitchAttributes{s.getMachine(), s.processID, s.hasPrivilegedTunnelPort, s.tunnelMTU, installation})
		}
	}
	return switches
}

// ListSuccessors returns the registered machines whose switch has answered after the time that times has for its address.
func (r *Reconciler) ListSuccessors(times map[netip.AddrPort]time.Time) (machines []intent.Machine) {
	if len(times) == 0 {
		return nil
	}
	for d := range r.lockEachShard() {
		for _, s := range d.attached {
			if minTime, exists := times[s.tunnelAddress]; exists && s.replyTime.After(minTime) {
				machines = append(machines, s.getMachine())
			}
		}
	}
	return machines
}

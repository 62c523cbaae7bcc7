package schedule

import (
	"fmt"
	"time"

	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

// bootDuration covers a switch's wait for a replica before it forwards by its stored table.
const bootDuration = 1300 * time.Millisecond

// A machine runs a switch. A host is a name in the cluster, and can have had several machines.
type machine struct {
	*deployment.Switch
	*node
	// hostID is that of the machine's certificate, and registeredStep is when it first got that id.
	hostID         uint64
	registeredStep int
	// original is the machine of which this one is a clone, or nil.
	original *machine
	// wasCloned means that the machine is the original of a clone of this episode.
	wasCloned bool
	// isRetired means that the schedule places no more ports on the machine's host.
	isRetired bool
	// declaration is the saved change that declared the machine stopped, or nil.
	declaration *write
	exemptions  oracle.Exemptions
	// exchangeTimes holds, for each other machine, the injection time of the latest packet that passed between the two.
	exchangeTimes map[*machine]time.Duration
	// tableLossStep is the last step that may have destroyed the stored table.
	tableLossStep int
	// hasOldTable means that the store got older content in this episode.
	hasOldTable bool
	canary      *canary
	// localFlows holds the flows that the machine has delivered between two of its own ports.
	localFlows map[*flow]bool
}

func newMachine(s *deployment.Switch) *machine {
	return &machine{
		Switch: s, node: &node{server: s.Server}, localFlows: map[*flow]bool{}, exchangeTimes: map[*machine]time.Duration{},
	}
}

func (m *machine) String() string { return fmt.Sprintf("%s (%s, %s)", m.Name, m.HostName, m.IP) }

// recordDeclaration follows a request of requestTime that may have declared m stopped, which ends its verdicts.
func (m *machine) recordDeclaration(requestTime time.Duration) {
	m.exemptions.ListedTime = 0
	m.exemptions.Begin(oracle.ExemptionDeclaredStopped, requestTime)
}

func (m *machine) forgetTable(stepIndex int) { m.canary, m.tableLossStep = nil, stepIndex }

// addMachine returns nil if the run has failed.
func (r *run) addMachine(hostName string) *machine {
	return r.trackMachine(r.deployment.AddSwitch(hostName))
}

func (r *run) trackMachine(s *deployment.Switch, err error) *machine {
	if !r.requireSuccess(err) {
		return nil
	}
	m := newMachine(s)
	r.machines = append(r.machines, m)
	r.prober.addMachine(m)
	return m
}

func (r *run) listMachines(hostName string) []*machine {
	return filterItems(r.machines, func(m *machine) bool { return m.HostName == hostName })
}

func (r *run) listMachinesInService() []*machine {
	return filterItems(r.machines, func(m *machine) bool { return m.isInstalled && !m.isRetired && m.original == nil })
}

// pickPreferred returns one of preferred, or any machine that is no clone if preferred is empty.
func (r *run) pickPreferred(preferred []*machine) *machine {
	if len(preferred) == 0 {
		preferred = filterItems(r.machines, func(m *machine) bool { return m.original == nil })
	}
	return pickItem(r.random, preferred)
}

func (r *run) pickMachine() *machine { return r.pickPreferred(r.listMachinesInService()) }

// pickTargetMachine prefers a machine that may miss the next change.
func (r *run) pickTargetMachine() *machine {
	return r.pickPreferred(filterItems(r.machines, func(m *machine) bool { return m.isInstalled && m.impairedStep >= r.stepIndex }))
}

func (r *run) pickHostName(excludedName string) string {
	return r.pickPreferred(filterItems(r.listMachinesInService(), func(m *machine) bool { return m.HostName != excludedName })).HostName
}

// bootMachine starts m, and usually lets it reach the point where it forwards.
func (r *run) bootMachine(m *machine) {
	if !m.isInstalled || m.IsRunning() {
		return
	}
	r.startNode(m.node)
	if r.drawChance(0.85) {
		r.waitForBoot(m)
	}
}

func (r *run) waitForBoot(m *machine) {
	_ = r.pollUntil(m.startTime+bootDuration-clock.Now(), m.CheckReady)
	r.prober.probeNow()
}

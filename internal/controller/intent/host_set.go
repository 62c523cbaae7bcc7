package intent

import (
	"github.com/tidwall/btree"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
)

// A HostSet holds the hosts of one version. Later writes do not change it, so it is read without the state's lock.
type HostSet struct {
	Version       uint64
	byID          *btree.Map[uint64, *Host]
	byName        *btree.Map[string, *Host]
	takeovers     hostMap[uint64]
	installations hostMap[Installation]
}

// CaptureHosts takes constant time.
func (s *State) CaptureHosts() *HostSet {
	s.forkMutex.Lock() // See ForkTenant.
	defer s.forkMutex.Unlock()
	return &HostSet{s.Version(), s.shared.hosts.Copy(), s.shared.hostsByName.Copy(), s.metadata.Machines.takeovers, s.metadata.Machines.installations}
}

// GetByID returns nil if the host does not exist.
func (h *HostSet) GetByID(hostID uint64) *Host { return collection.GetValue(h.byID, hostID) }

// ListByName returns all hosts in the order of their names.
func (h *HostSet) ListByName() []*Host { return h.byName.Values() }

// ListPage returns a page of hosts without their PortCount.
func (h *HostSet) ListPage(actor Actor, page Page) ([]apitypes.Host, string, error) {
	if err := checkProviderRead(actor); err != nil {
		return nil, "", err
	}
	return listPage(h.byName, page, nil, formatHost)
}

// IsTakeover reports whether the switch process of a host followed one that never closed its stream.
func (h *HostSet) IsTakeover(hostID, processID uint64) bool {
	recordedID, _ := h.takeovers.getValue(hostID)
	return processID != 0 && recordedID == processID
}

// GetInstallation is State.GetInstallation.
func (h *HostSet) GetInstallation(hostID uint64) (installation Installation, isRecorded bool) {
	return h.installations.getValue(hostID)
}

// FindMachine returns the host that is registered at the machine's address, or nil.
func (h *HostSet) FindMachine(machine Machine) *Host {
	if host := h.GetByID(machine.HostID); host != nil && host.GetMachine() == machine {
		return host
	}
	return nil
}

// CountHosts returns the number of hosts.
func (s *State) CountHosts() int { return s.getSharedTables().hosts.Len() }

// CountHostPorts returns the number of ports that are bound or migrating to a host.
func (s *State) CountHostPorts(hostID uint64) int {
	if host := s.hostsByID[hostID]; host != nil {
		return host.ports.Len()
	}
	return 0
}

package model

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"norvale.example/fabric/client"
)

// The model does not say which port gets which block of a shared address. So a network shares at most one address, and
// each of its ports is assumed to get a block.

// An Allocation is one public IP from its creation to its deletion. A reused address is another Allocation.
type Allocation struct {
	Tenant, Name string
	Address      netip.Addr
	Version      uint64 // Of its creation.
	// Previous is the preceding allocation of Address, or nil.
	Previous *Allocation

	targets    timeline[target]
	isReleased timeline[bool]
}

// A target has at most one field.
type target struct {
	port    *Port
	network *Network
}

// getAddress returns the zero address for nil.
func (a *Allocation) getAddress() netip.Addr {
	if a == nil {
		return netip.Addr{}
	}
	return a.Address
}

// FindLatestAllocation returns the last allocation of address up to version, even if it is released, or nil.
func (m *Model) FindLatestAllocation(version uint64, address netip.Addr) *Allocation {
	return m.allocations.getValue(version, address)
}

// FindPublicPort returns the port for which address stands at version, or nil.
func (m *Model) FindPublicPort(version uint64, address netip.Addr) *Port {
	if allocation := m.FindLatestAllocation(version, address); allocation != nil {
		return allocation.targets.getValue(version).port
	}
	return nil
}

// IsInPool reports whether a pool contains address at version.
func (m *Model) IsInPool(version uint64, address netip.Addr) bool {
	return slices.ContainsFunc(m.pools.getValue(version), func(pool netip.Prefix) bool { return pool.Contains(address) })
}

// GetAllocation returns the allocation from which the port sends, or nil if it has none or s is nil.
func (s *PortState) GetAllocation() *Allocation {
	if s == nil {
		return nil
	}
	return cmp.Or(s.PublicIP, s.SharedIP)
}

func (tx *transaction) createPool(operation *client.Operation) error {
	cidr, err := netip.ParsePrefix(operation.CIDR)
	if err != nil || slices.ContainsFunc(tx.pools.getValue(Latest), cidr.Overlaps) {
		return fmt.Errorf("cidr=%q is invalid or overlaps a pool", operation.CIDR)
	}
	tx.pools.setValue(tx.Version, append(slices.Clone(tx.pools.getValue(Latest)), cidr))
	tx.markNetworkAffected(tx.GatewayTable)
	return nil
}

func (tx *transaction) setGateway(host int, isGateway bool) {
	if isGateway == tx.GatewayTable.hasPortOn(Latest, host) {
		return
	}
	increment := -1
	if isGateway {
		increment = 1
	}
	for _, segment := range []*Network{tx.GatewayList, tx.GatewayTable} {
		segment.addPortCount(tx.Version, host, increment)
		tx.markNetworkAffected(segment)
	}
}

// markGatewaysAffected follows a change of the binding of host.
func (tx *transaction) markGatewaysAffected(host int) {
	gatewayCount := 0
	if tx.GatewayTable.hasPortOn(Latest, host) {
		gatewayCount = 1
		tx.markNetworkAffected(tx.GatewayList)
	}
	if index, exists := tx.GatewayList.findHost(host); exists && tx.GatewayList.hosts[index].portCount.getValue(Latest) > gatewayCount {
		tx.markNetworkAffected(tx.GatewayTable)
	}
}

// updateGatewayUse follows the write of a port. Either state may be nil.
func (tx *transaction) updateGatewayUse(previous, next *PortState) {
	if next.GetAllocation() != nil {
		tx.GatewayList.addPortCount(tx.Version, next.Host, 1)
	}
	if previous.GetAllocation() != nil {
		tx.GatewayList.addPortCount(tx.Version, previous.Host, -1)
		if next == nil && previous.PublicIP != nil {
			previous.PublicIP.targets.setValue(tx.Version, target{})
		}
	}
	if previous.GetAllocation() != next.GetAllocation() || next.GetAllocation() != nil && previous.Host != next.Host {
		tx.markNetworkAffected(tx.GatewayTable)
	}
}

func (tx *transaction) createPublicIP(t *tenant, operation *client.Operation) error {
	specification := cmp.Or(operation.PublicIP, &client.PublicIP{})
	address, err := netip.ParseAddr(specification.Address)
	previous := tx.FindLatestAllocation(Latest, address)
	switch {
	case err != nil || !tx.IsInPool(Latest, address):
		return fmt.Errorf("address=%q, expected an address of a pool", specification.Address)
	case previous != nil && !previous.isReleased.getValue(Latest):
		return fmt.Errorf("address %s belongs to tenant %q", address, previous.Tenant)
	case t.publicIPs.getValue(Latest, specification.Name) != nil:
		return fmt.Errorf("public IP %q exists", specification.Name)
	}
	allocation := &Allocation{Tenant: operation.Tenant, Name: specification.Name, Address: address, Version: tx.Version, Previous: previous}
	tx.allocations.setValue(tx.Version, address, allocation)
	t.publicIPs.setValue(tx.Version, allocation.Name, allocation)
	tx.Addresses = append(tx.Addresses, address)
	tx.markNetworkAffected(tx.GatewayTable)
	if specification.Target == nil {
		return nil
	}
	return tx.attachPublicIP(t, allocation, specification.Target)
}

func (tx *transaction) updatePublicIP(t *tenant, operation *client.Operation) error {
	allocation := t.publicIPs.getValue(Latest, operation.Name)
	if allocation == nil {
		return fmt.Errorf("public IP %q does not exist", operation.Name)
	}
	switch operation.Type {
	case client.OperationPublicIPAttach:
		return tx.attachPublicIP(t, allocation, cmp.Or(operation.Target, &client.PublicIPTarget{}))
	case client.OperationPublicIPDetach:
		tx.setTarget(t, allocation, target{})
	default:
		tx.deletePublicIP(t, allocation)
	}
	return nil
}

func (tx *transaction) attachPublicIP(t *tenant, allocation *Allocation, names *client.PublicIPTarget) error {
	next := target{t.ports.getValue(Latest, names.Port), tx.FindNetwork(Latest, allocation.Tenant, names.Network)}
	if (next.port == nil) == (next.network == nil) {
		return errors.New("the target is not one existing port or network")
	}
	if state := next.port.GetState(Latest); state != nil && state.PublicIP != nil && state.PublicIP != allocation {
		return fmt.Errorf("port %s has the public IP %q", next.port, state.PublicIP.Name)
	}
	if next.network != nil && cmp.Or(next.network.sharedIP, allocation) != allocation {
		return fmt.Errorf("network %s shares %q, and the model supports no second address", next.network, next.network.sharedIP.Name)
	}
	tx.setTarget(t, allocation, next)
	return nil
}

func (tx *transaction) deletePublicIP(t *tenant, allocation *Allocation) {
	tx.setTarget(t, allocation, target{})
	allocation.isReleased.setValue(tx.Version, true)
	t.publicIPs.setValue(tx.Version, allocation.Name, nil)
	tx.Addresses = append(tx.Addresses, allocation.Address)
	tx.markNetworkAffected(tx.GatewayTable)
}

func (tx *transaction) setTarget(t *tenant, allocation *Allocation, next target) {
	previous := allocation.targets.getValue(Latest)
	if previous == next {
		return
	}
	allocation.targets.setValue(tx.Version, next)
	if previous.port != nil {
		tx.setPublicIP(t, previous.port, nil)
	}
	if next.port != nil {
		tx.setPublicIP(t, next.port, allocation)
	}
	if previous.network != nil {
		tx.setSharedIP(t, previous.network, nil)
	}
	if next.network != nil {
		tx.setSharedIP(t, next.network, allocation)
	}
}

func (tx *transaction) setPublicIP(t *tenant, port *Port, allocation *Allocation) {
	state := *port.GetState(Latest)
	state.PublicIP = allocation
	tx.setPortState(t, port, &state)
}

func (tx *transaction) setSharedIP(t *tenant, network *Network, allocation *Allocation) {
	network.sharedIP = allocation
	for _, port := range network.ListPorts(Latest) {
		if state := *port.GetState(Latest); state.PublicIP == nil {
			tx.setPortState(t, port, &state)
		}
	}
}

package intent

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"norvale.example/fabric/client"
)

// MAC and IP addresses must be unique within a network in the final state of a transaction. So one transaction can
// swap the addresses of two ports, and an allocation avoids the addresses that later operations name.

func (t *transaction) assignMAC(field string, port *Port, text string) *Error {
	mac, err := parseMAC(field, text)
	if err != nil || mac == port.MAC {
		return err
	}
	if err := t.ignoreAtLevel1(validatePortMAC(field, mac)); err != nil {
		return err
	}
	port.MAC = mac
	key := macKey{port.NetworkID, mac}
	if t.macCounts[key] == 0 {
		return nil
	}
	return t.rejectUnlessResolved(func() bool {
		final := t.GetPortByID(port.ID)
		return final == nil || final.MAC != mac || t.macCounts[key] == 1
	}, func() *Error {
		return newError(CodeStateConflict, field, "%s %s is in use by port %q", field, text, t.findMACOwnerName(key, port.ID))
	})
}

func (s *State) findMACOwnerName(key macKey, excludedPortID uint64) string {
	for port := range iterateValues(&s.networksByID[key.networkID].tenant.ports) {
		if port.ID != excludedPortID && key == (macKey{port.NetworkID, port.MAC}) {
			return port.Name
		}
	}
	return ""
}

// allocateMAC returns a locally administered address that is free in the network. It is derived from
// portID, so it collides only with explicitly chosen addresses.
func (t *transaction) allocateMAC(network *networkIndex, portID uint64) [6]byte {
	for suffix := portID; ; suffix++ {
		mac := [6]byte{0x06, byte(suffix >> 32)}
		binary.BigEndian.PutUint32(mac[2:], uint32(suffix))
		isFree := t.macCounts[macKey{network.ID, mac}] == 0 && !t.isAddressNamed(network, namedAddress{mac: mac})
		if isFree && t.ignoreAtLevel1(validatePortMAC("", mac)) == nil {
			return mac
		}
	}
}

// assignAddresses replaces port.Addresses. An empty primaryText keeps the primary address, or allocates one
// for a new port. Nil additionalTexts keep the additional addresses.
func (t *transaction) assignAddresses(port *Port, primaryField, primaryText, additionalField string, additionalTexts []string) *Error {
	additional, err := parseAddresses(additionalField, additionalTexts, maxAdditionalIPCount)
	if err != nil {
		return err
	}
	isNew := len(port.Addresses) == 0
	if additionalTexts == nil && !isNew {
		additional = port.Addresses[1:]
	}
	var primary netip.Addr
	switch {
	case primaryText != "":
		primary, err = parseAddress(primaryField, primaryText)
	case isNew:
		primary, err = t.allocateAddress(t.networksByID[port.NetworkID], primaryField, additional)
	default:
		primary = port.Addresses[0]
	}
	if err != nil {
		return err
	}
	if slices.Contains(additional, primary) {
		return newError(CodeInvalid, additionalField, "%s contains the primary address %s", additionalField, primary)
	}
	if err := t.checkAddressAvailable(primaryField, primary, port); err != nil {
		return err
	}
	for _, address := range additional {
		if err := t.checkAddressAvailable(additionalField, address, port); err != nil {
			return err
		}
	}
	port.Addresses = append([]netip.Addr{primary}, additional...)
	return nil
}

func (t *transaction) checkAddressAvailable(field string, address netip.Addr, port *Port) *Error {
	network, number := t.networksByID[port.NetworkID], convertToNumber(address)
	if !network.isPortAddress(address) {
		first, last := network.getPortAddressRange()
		return newInvalidError(field, address, fmt.Sprintf("%s to %s (network %s is %s with gateway %s)",
			convertToAddress(first), convertToAddress(last), quoteText(network.Name), network.CIDRs[0], convertToAddress(first-1)))
	}
	if network.addresses.findFree(number) == number || slices.Contains(port.Addresses, address) {
		return nil
	}
	return t.rejectUnlessResolved(func() bool {
		final := t.GetPortByID(port.ID)
		return final == nil || !slices.Contains(final.Addresses, address) || network.addresses.duplicateCounts[number] == 0
	}, func() *Error {
		return newError(CodeStateConflict, field, "%s %s is in use by another port of network %q", field, address, network.Name)
	})
}

// allocateAddress returns the lowest free address that is not in excluded.
func (t *transaction) allocateAddress(network *networkIndex, field string, excluded []netip.Addr) (netip.Addr, *Error) {
	first, last := network.getPortAddressRange()
	for number := network.addresses.findFree(first); number <= last; number = network.addresses.findFree(number + 1) {
		address := convertToAddress(number)
		if slices.Contains(excluded, address) {
			continue
		}
		if !t.isAddressNamed(network, namedAddress{ip: address}) {
			return address, nil
		}
		network.addresses.add(number)
		t.heldAddresses = append(t.heldAddresses, heldAddress{&network.addresses, number})
	}
	return netip.Addr{}, newError(CodeStateConflict, field, "network %q has no free address in %s", network.Name, network.CIDRs[0])
}

// A heldAddress counts as used until the last operation, so that further allocations skip it in logarithmic time.
type heldAddress struct {
	set    *addressSet
	number uint32
}

func (t *transaction) releaseHeldAddresses() {
	for _, held := range t.heldAddresses {
		held.set.remove(held.number)
	}
}

// A namedAddress is either the MAC or one IP address that an operation assigns in a network.
type namedAddress struct {
	tenant, network string
	mac             [6]byte
	ip              netip.Addr
}

// isAddressNamed reports whether an operation after the transaction's first allocation assigns the address.
func (t *transaction) isAddressNamed(network *networkIndex, address namedAddress) bool {
	laterOperations := t.command.Operations[t.operationIndex+1:]
	if !t.judgesFinalState() || len(laterOperations) == 0 {
		return false
	}
	if t.namedAddresses == nil {
		t.namedAddresses = map[namedAddress]struct{}{}
		for index := range laterOperations {
			t.addNamedAddresses(&laterOperations[index])
		}
	}
	address.tenant, address.network = network.tenant.Name, network.Name
	_, isNamed := t.namedAddresses[address]
	return isNamed
}

func (t *transaction) addNamedAddresses(operation *client.Operation) {
	input := operation.Port
	if tenant := getValue(&t.tenantsByName, operation.Tenant); operation.Type == client.OperationPortUpdate && tenant != nil {
		if port, exists := tenant.ports.Get(operation.Name); exists {
			network := t.networksByID[port.NetworkID].Name
			input = &client.Port{Network: network, MAC: operation.MAC, IP: operation.IP, AdditionalIPs: operation.AdditionalIPs}
		}
	}
	if input == nil || len(input.AdditionalIPs) > maxAdditionalIPCount {
		return
	}
	if mac, isValid := scanMAC(input.MAC); isValid {
		t.namedAddresses[namedAddress{tenant: operation.Tenant, network: input.Network, mac: mac}] = struct{}{}
	}
	for _, text := range append([]string{input.IP}, input.AdditionalIPs...) {
		if ip, isValid := scanIPv4(text); isValid {
			t.namedAddresses[namedAddress{tenant: operation.Tenant, network: input.Network, ip: ip}] = struct{}{}
		}
	}
}

package intent

import (
	"fmt"
	"net/netip"
	"slices"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/wire/flowtable"
)

// MAC and IP addresses must be unique within a network in the final state of a transaction. So one transaction can
// swap the addresses of two ports, and an allocation avoids the addresses that later operations name.

func (t *transaction) assignMAC(field string, port *Port, text string) *Error {
	mac, err := syntax.ParseMAC(field, text)
	if err != nil || mac == port.MAC {
		return err
	}
	if err := t.filterInputError(validatePortMAC(field, mac)); err != nil {
		return err
	}
	port.MAC = mac
	network, number := t.networksByID[port.NetworkID], convertMACToNumber(mac)
	if network.macs.findFree(number) == number {
		return nil
	}
	return t.rejectUnlessResolved(func() bool {
		final := t.FindPort(port.NetworkID, port.ID)
		return final == nil || final.MAC != mac || network.macs.duplicateCounts[number] == 0
	}, func() *Error {
		return syntax.NewError(CodeStateConflict, field, "%s %s is in use by port %q", field, text, t.findOtherMACOwner(port))
	})
}

// findOtherMACOwner returns the first name of the other ports with the network and MAC of port. There must be one.
func (t *transaction) findOtherMACOwner(port *Port) string {
	var names []string
	addOwner := func(portID uint64) bool {
		owner := t.FindPort(port.NetworkID, portID)
		isOwner := owner != nil && owner.MAC == port.MAC
		if isOwner && portID != port.ID {
			names = append(names, owner.Name)
		}
		return isOwner
	}
	// The transaction has written all owners but at most one, whose id is the rest of the sum.
	remainingID, _ := t.networksByID[port.NetworkID].macOwnerSums.Get(convertMACToNumber(port.MAC))
	for _, key := range sortEntries(slices.Clone(t.getNetworkChange(port.NetworkID).Entries)) {
		if key.Kind == flowtable.KindPort && addOwner(key.ID) {
			remainingID -= key.ID
		}
	}
	addOwner(remainingID)
	return slices.Min(names)
}

// allocateMAC returns the first free locally administered address from the one that contains portID.
func (t *transaction) allocateMAC(network *networkIndex, portID uint64) [6]byte {
	const prefix, suffixMask = 0x06 << 40, 1<<40 - 1
	for number := prefix | portID&suffixMask; ; {
		t.addWork(workPerAddress, 1)
		number = network.macs.findFree(number)
		switch mac := convertToMAC(number); {
		case number > prefix|suffixMask:
			number = prefix
		case t.getNamedAddresses(network).macs[number] || t.ignoreAtLevel1(validatePortMAC("", mac)) != nil:
			t.holdAddress(&network.macs, number)
		default:
			return mac
		}
	}
}

// assignAddresses replaces port.Addresses. An empty primaryText keeps the primary address, or allocates one
// for a new port. Nil additionalTexts keep the additional addresses.
func (t *transaction) assignAddresses(port *Port, primaryField, primaryText, additionalField string, additionalTexts []string) *Error {
	additional, err := syntax.ParseAddresses(additionalField, additionalTexts, syntax.MaxAdditionalIPCount)
	if err != nil {
		return err
	}
	isNew := len(port.Addresses) == 0
	if additionalTexts == nil && !isNew {
		if primaryText == "" {
			return nil
		}
		additional = port.Addresses[1:]
	}
	var primary netip.Addr
	switch {
	case primaryText != "":
		primary, err = syntax.ParseAddress(primaryField, primaryText)
	case isNew:
		primary, err = t.allocateAddress(t.networksByID[port.NetworkID], primaryField, additional)
	default:
		primary = port.Addresses[0]
	}
	if err != nil {
		return err
	}
	if slices.Contains(additional, primary) {
		return syntax.NewError(CodeInvalid, additionalField, "%s contains the primary address %s", additionalField, primary)
	}
	t.addWork(workPerAddress, 1+len(additional))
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
	if slices.Contains(port.Addresses, address) {
		return nil
	}
	return t.checkAddressUnused(field, address, t.networksByID[port.NetworkID], func() bool {
		final := t.FindPort(port.NetworkID, port.ID)
		return final != nil && slices.Contains(final.Addresses, address)
	})
}

// checkAddressUnused precedes the write that assigns address. isStillAssigned is called in the final state of the transaction.
func (t *transaction) checkAddressUnused(field string, address netip.Addr, network *networkIndex, isStillAssigned func() bool) *Error {
	number := convertToNumber(address)
	if !network.isPortAddress(address) {
		first, last := network.getPortAddressRange()
		return syntax.NewInvalidError(field, address, fmt.Sprintf("%s to %s (network %s is %s with gateway %s)",
			convertToAddress(first), convertToAddress(last), syntax.QuoteText(network.Name), network.CIDRs[0], convertToAddress(first-1)))
	}
	if network.addresses.findFree(number) == number {
		return nil
	}
	return t.rejectUnlessResolved(func() bool { return !isStillAssigned() || network.addresses.duplicateCounts[number] == 0 }, func() *Error {
		owner := "another port"
		if network.virtualIPs.Len() > 0 {
			owner = "another port or virtual IP"
		}
		return syntax.NewError(CodeStateConflict, field, "%s %s is in use by %s of network %q", field, address, owner, network.Name)
	})
}

// allocateAddress returns the lowest free address that is not in excluded.
func (t *transaction) allocateAddress(network *networkIndex, field string, excluded []netip.Addr) (netip.Addr, *Error) {
	first, last := network.getPortAddressRange()
	for number := network.addresses.findFree(first); number <= last; number = network.addresses.findFree(number + 1) {
		t.addWork(workPerAddress, 1)
		address := convertToAddress(number)
		if slices.Contains(excluded, address) {
			continue
		}
		if !t.getNamedAddresses(network).ips[number] {
			return address, nil
		}
		t.holdAddress(&network.addresses, number)
	}
	return netip.Addr{}, syntax.NewError(CodeStateConflict, field, "network %q has no free address in %s", network.Name, network.CIDRs[0])
}

// A heldAddress counts as used until the last operation, so that further allocations skip it in logarithmic time.
type heldAddress struct {
	set    *addressSet
	number uint64
}

func (t *transaction) holdAddress(set *addressSet, number uint64) {
	t.addWork(workPerAddress, 3) // Found, added and removed.
	set.add(number)
	t.heldAddresses = append(t.heldAddresses, heldAddress{set, number})
}

func (t *transaction) releaseHeldAddresses() {
	for _, held := range t.heldAddresses {
		held.set.remove(held.number)
	}
}

type networkName struct{ tenant, network string }

// namedAddresses are the addresses that operations assign in one network.
type namedAddresses struct{ macs, ips map[uint64]bool }

// getNamedAddresses returns the addresses that the operations after the transaction's first allocation assign.
func (t *transaction) getNamedAddresses(network *networkIndex) namedAddresses {
	laterOperations := t.command.Operations[t.operationIndex+1:]
	if !t.judgesFinalState() || len(laterOperations) == 0 {
		return namedAddresses{}
	}
	if t.namedAddresses == nil {
		t.namedAddresses = map[networkName]namedAddresses{}
		createdPorts := map[portName]string{} // The name of each one's network.
		t.addCreatedPort(createdPorts, &t.command.Operations[t.operationIndex])
		for index := range laterOperations {
			t.addCreatedPort(createdPorts, &laterOperations[index])
			t.addNamedAddresses(&laterOperations[index], createdPorts)
		}
	}
	return t.namedAddresses[networkName{network.tenant.Name, network.Name}]
}

type portName struct{ tenant, port string }

func (t *transaction) addCreatedPort(createdPorts map[portName]string, operation *apitypes.Operation) {
	if operation.Port != nil && t.HasLevel(Level3) {
		createdPorts[portName{operation.Tenant, operation.Port.Name}] = operation.Port.Network
	}
}

func (t *transaction) addNamedAddresses(operation *apitypes.Operation, createdPorts map[portName]string) {
	input := operation.Port
	if virtualIP := operation.VirtualIP; virtualIP != nil {
		input = &apitypes.Port{Network: virtualIP.Network, IP: virtualIP.IP}
	}
	if operation.Type == apitypes.OperationPortUpdate {
		network, exists := createdPorts[portName{operation.Tenant, operation.Name}]
		if port := t.findNamedPort(operation); port != nil && !exists {
			network, exists = t.networksByID[port.NetworkID].Name, true
		}
		if exists {
			input = &apitypes.Port{Network: network, MAC: operation.MAC, IP: operation.IP, AdditionalIPs: operation.AdditionalIPs}
		}
	}
	if input == nil || len(input.AdditionalIPs) > syntax.MaxAdditionalIPCount || len(input.MAC)+len(input.IP)+len(input.AdditionalIPs) == 0 {
		return
	}
	name := networkName{operation.Tenant, input.Network}
	named := t.namedAddresses[name]
	if mac, isValid := syntax.ScanMAC(input.MAC); isValid {
		collection.SetMapValue(&named.macs, convertMACToNumber(mac), true)
	}
	for _, text := range append([]string{input.IP}, input.AdditionalIPs...) {
		if ip, isValid := syntax.ScanIPv4(text); isValid {
			collection.SetMapValue(&named.ips, convertToNumber(ip), true)
		}
	}
	t.addWork(workPerAddress, 1+len(input.AdditionalIPs))
	t.namedAddresses[name] = named
}

func (s *State) findNamedPort(operation *apitypes.Operation) *Port {
	if tenant, exists := s.tenantsByName.Get(operation.Tenant); exists {
		return tenant.ports.Find(operation.Name)
	}
	return nil
}

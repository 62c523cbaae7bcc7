package intent

import (
	"cmp"
	"net/netip"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/wire/flowtable"
)

var (
	fieldPublicIP = defineResourceField("public_ip", Level4, func(o *apitypes.Operation) (input resourceInput, isPresent bool) {
		if o.PublicIP == nil {
			return input, false
		}
		return resourceInput{name: o.PublicIP.Name}, true
	})
	fieldTarget = defineField("target", Level4, func(o *apitypes.Operation) bool { return o.Target != nil })
)

var publicIPKind = &recordKind[PublicIP]{
	name:  "public_ip",
	codec: record.PublicIPCodec,
	formatValue: func(names nameResolver, _ Actor, p *PublicIP) (string, any) {
		return p.Name, formatPublicIPRecord(names, p)
	},
	listReferences: func(names *nameEncoder, p *PublicIP) {
		names.addPool(p.PoolID)
		names.addNetwork(p.NetworkID)
		names.addPort(p.NetworkID, p.PortID)
		names.addVirtualIP(p.NetworkID, p.VirtualIPID)
	},
	identify: func(_ *State, p *PublicIP) recordIdentity {
		return recordIdentity{id: p.ID, version: p.Version, tenantID: p.TenantID, networkID: p.NetworkID, name: p.Name}
	},
	getTenantTable:   func(tenant *tenantIndex) *record.Table[PublicIP] { return &tenant.publicIPs },
	getNetworkTable:  func(network *networkIndex) *record.NameIndex[PublicIP] { return &network.publicIPs },
	getVersionFields: func(p *PublicIP) [2]*uint64 { return [2]*uint64{&p.Version} },
	newView:          newView((*State).formatPublicIP),
	getLimit:         func(quota *apitypes.Quota) *int { return &quota.MaxPublicIPs },
	defaultLimit:     50,
	isConsistent: func(s *State, p *PublicIP) bool {
		return s.isUnusedPoolAddress(p.Address) && s.public.findPool(p.Address).ID == p.PoolID
	},
	updateIndexes:       (*State).indexSharedAddress,
	copyIndexes:         indexCopier{copyNetwork: copyBlockIndex},
	updateSharedIndexes: (*State).indexAllocation,
	markChanged:         (*transaction).markAllocationChanged,
}

func init() {
	type t = *transaction
	const tenant = apitypes.RoleTenant
	defineOperations(publicIPKind, map[string]operationDescriptor{
		apitypes.OperationPublicIPCreate: {
			level: Level4, effect: effectCreate, execute: t.createPublicIP, estimateCost: countAttachmentCost,
			role: tenant, required: fieldTenant | fieldPublicIP,
		},
		apitypes.OperationPublicIPAttach: {
			level: Level4, effect: effectUpdate, execute: editPublicIP(t.attachPublicIP), estimateCost: countAttachmentCost,
			role: tenant, required: resourceFields | fieldTarget,
		},
		apitypes.OperationPublicIPDetach: {
			level: Level4, effect: effectRevoke, execute: editPublicIP(t.detachPublicIP), estimateCost: countAttachmentCost,
			role: tenant, required: resourceFields,
		},
		apitypes.OperationPublicIPDelete: {
			level: Level4, effect: effectRevoke, execute: editPublicIP(t.deletePublicIP), estimateCost: countAttachmentCost,
			role: tenant, required: resourceFields,
		},
		apitypes.OperationPublicIPEnable: {
			level: Level4, effect: effectUpdate, execute: editPublicIP(t.enablePublicIP), estimateCost: countOwnItems, required: resourceFields,
		},
	})
	defineNestedField("port.outside", Level4, func(o *apitypes.Operation) bool { return o.Port != nil && o.Port.Outside != nil })
}

// An Allocation is what the gateways need of a PublicIP. It has no pointer.
type Allocation struct {
	ID, TenantID uint64
	record.Attachment
	IsDisabled bool
}

func (s *State) indexAllocation(previous, next *PublicIP) {
	address := cmp.Or(previous, next).Address
	pool, number := s.public.findPool(address), convertToNumber(address)
	if previous != nil && previous.IsDisabled {
		s.public.disabledCount--
	}
	if next != nil && next.IsDisabled {
		s.public.disabledCount++
	}
	if next == nil {
		pool.used.remove(number)
		pool.allocatedCount--
		s.public.allocations.Delete(number)
		return
	}
	if previous == nil {
		pool.used.add(number)
		pool.allocatedCount++
	}
	s.public.allocations.Set(number, Allocation{next.ID, next.TenantID, next.Attachment, next.IsDisabled})
}

// CountDisabledPublicIPs returns the number of allocations that await an administrator.
func (s *State) CountDisabledPublicIPs() int { return s.public.disabledCount }

// PublicIPs iterates over the public IPs with the names of their tenants, ordered by both names.
func (s *State) PublicIPs(yield func(string, *PublicIP) bool) {
	if s.public.allocations.Len() == 0 {
		return
	}
	for tenant := range collection.IterateValues(&s.tenantsByName.Ordered) {
		for publicIP := range tenant.publicIPs.Iterate {
			if !yield(tenant.Name, publicIP) {
				return
			}
		}
	}
}

func (t *transaction) createPublicIP(operation *apitypes.Operation) *Error {
	input := operation.PublicIP
	if err := cmp.Or(t.requireWholeState(), t.checkTenant(operation), syntax.ValidateName("public_ip.name", input.Name)); err != nil {
		return err
	}
	if publicIPKind.findByName(t.State, t.tenant, input.Name) != nil {
		return syntax.NewAlreadyExistsError("public_ip.name", publicIPKind.name, input.Name)
	}
	pool, address, err := t.resolvePool(input)
	if err := cmp.Or(err, t.checkQuarantinedCount()); err != nil {
		return err
	}
	if address, err = t.takeAddress(pool, address); err != nil {
		return err
	}
	publicIP := &PublicIP{ID: t.allocateID(), Version: t.version, TenantID: t.tenant.ID, PoolID: pool.ID, Name: input.Name, Address: address}
	publicIPKind.write(t, nil, publicIP)
	if input.Target == nil {
		return nil
	}
	return t.attachToTarget(publicIP, "public_ip.target", input.Target)
}

// resolvePool returns the pool of a new public IP, and the address that it requests, if any.
func (s *State) resolvePool(input *apitypes.PublicIP) (pool *poolIndex, address netip.Addr, err *Error) {
	if input.Address != "" {
		if address, err = syntax.ParseAddress("public_ip.address", input.Address); err != nil {
			return nil, address, err
		}
	}
	switch named := addressPoolKind.findByName(s, nil, input.Pool); {
	case named != nil && address.IsValid() && !named.CIDR.Contains(address):
		err = syntax.NewInvalidError("public_ip.address", address, "an address in "+named.CIDR.String()+" of address pool "+syntax.QuoteText(named.Name))
	case named != nil:
		pool = s.public.findPool(named.CIDR.Addr())
	case input.Pool != "":
		err = syntax.NewNotFoundError("public_ip.pool", addressPoolKind.name, input.Pool)
	case address.IsValid():
		if pool = s.public.findPool(address); pool == nil {
			err = syntax.NewError(CodeNotFound, "public_ip.address", "no address pool contains %s", address)
		}
	case s.public.pools.Len() == 1:
		_, pool, _ = s.public.pools.Min()
	default:
		err = syntax.NewError(CodeInvalid, "public_ip.pool", "public_ip.pool is required, because the cluster has %d address pools", s.public.pools.Len())
	}
	return pool, address, err
}

// editPublicIP returns an operation on the named public IP.
func editPublicIP(edit func(*transaction, *apitypes.Operation, *PublicIP) *Error) func(*transaction, *apitypes.Operation) *Error {
	return func(t *transaction, operation *apitypes.Operation) *Error {
		publicIP, err := publicIPKind.resolveTarget(t, operation)
		if err != nil {
			return err
		}
		// An operation that changes nothing is enforced when the one that did is.
		t.markMappingChanged(publicIP.Address, 0)
		if publicIP.NetworkID != 0 {
			t.markNetworkAffected(publicIP.NetworkID)
		}
		return edit(t, operation, publicIP)
	}
}

func (t *transaction) attachPublicIP(operation *apitypes.Operation, publicIP *PublicIP) *Error {
	return t.attachToTarget(publicIP, "target", operation.Target)
}

func (t *transaction) attachToTarget(publicIP *PublicIP, field string, target *apitypes.PublicIPTarget) *Error {
	attachment, err := t.resolveAttachment(publicIP, field, target)
	if err == nil {
		t.setAttachment(publicIP, attachment)
	}
	return err
}

func (t *transaction) resolveAttachment(publicIP *PublicIP, field string, target *apitypes.PublicIPTarget) (none record.Attachment, _ *Error) {
	switch *target {
	case apitypes.PublicIPTarget{}:
	case apitypes.PublicIPTarget{Network: target.Network}:
		network, err := t.tenant.resolveNetwork(field+".network", target.Network)
		if err != nil {
			return none, err
		}
		return record.Attachment{NetworkID: network.ID}, nil
	case apitypes.PublicIPTarget{Port: target.Port}:
		port := portKind.findByName(t.State, t.tenant, target.Port)
		if port == nil {
			return none, syntax.NewNotFoundError(field+".port", portKind.name, target.Port)
		}
		attachment := record.Attachment{NetworkID: port.NetworkID, PortID: port.ID}
		return attachment, t.checkTargetFree(field+".port", port.NetworkID, port.Name, port.Outside.OneToOne, publicIP)
	case apitypes.PublicIPTarget{VirtualIP: target.VirtualIP}:
		virtualIP := virtualIPKind.findByName(t.State, t.tenant, target.VirtualIP)
		if virtualIP == nil {
			return none, syntax.NewNotFoundError(field+".virtual_ip", virtualIPKind.name, target.VirtualIP)
		}
		attachment := record.Attachment{NetworkID: virtualIP.NetworkID, VirtualIPID: virtualIP.ID}
		return attachment, t.checkTargetFree(field+".virtual_ip", virtualIP.NetworkID, virtualIP.Name, virtualIP.Public, publicIP)
	}
	return none, syntax.NewError(CodeInvalid, field, "%s needs exactly one of port, virtual_ip and network", field)
}

// checkTargetFree requires that the current address of a port or virtual IP is none, or that of publicIP.
func (t *transaction) checkTargetFree(field string, networkID uint64, name string, current flowtable.PublicAddress, publicIP *PublicIP) *Error {
	if current.AllocationID == 0 || current.AllocationID == publicIP.ID {
		return nil
	}
	return syntax.NewError(CodeStateConflict, field, "%s %q already has public IP %q: detach that first",
		field, name, publicIPKind.findInNetwork(t.networksByID[networkID], current.AllocationID).Name)
}

// setAttachment updates publicIP and the ports that lose or gain its address. It returns the stored record.
func (t *transaction) setAttachment(publicIP *PublicIP, attachment record.Attachment) *PublicIP {
	previous := publicIP.Attachment
	if previous == attachment {
		return publicIP
	}
	if previous.IsShared() {
		t.revokeBlocks(publicIP)
	}
	t.setTargetAddress(previous, flowtable.PublicAddress{})
	next := *publicIP
	next.Version, next.Attachment = t.version, attachment
	publicIPKind.write(t, publicIP, &next)
	t.setTargetAddress(attachment, next.GetPublicAddress())
	t.assignFreeBlocks(previous.NetworkID)
	t.assignFreeBlocks(attachment.NetworkID)
	return &next
}

// setTargetAddress ignores an attachment that is not one-to-one.
func (t *transaction) setTargetAddress(attachment record.Attachment, public flowtable.PublicAddress) {
	if attachment.PortID != 0 {
		t.setOutsideAccess(t.FindPort(attachment.NetworkID, attachment.PortID), flowtable.OutsideAccess{OneToOne: public})
	} else if attachment.VirtualIPID != 0 {
		virtualIP := t.FindVirtualIP(attachment.NetworkID, attachment.VirtualIPID)
		next := *virtualIP
		next.Public = public
		t.writeVirtualIP(virtualIP, &next)
	}
}

// setOutsideAccess keeps the version of the port, whose owner has not written it. A precondition on it then still holds.
func (t *transaction) setOutsideAccess(port *Port, access flowtable.OutsideAccess) {
	next := *port
	next.Outside = access
	portKind.write(t, port, &next)
}

func (t *transaction) detachPublicIP(_ *apitypes.Operation, publicIP *PublicIP) *Error {
	t.setAttachment(publicIP, record.Attachment{})
	return nil
}

func (t *transaction) deletePublicIP(_ *apitypes.Operation, publicIP *PublicIP) *Error {
	if err := t.requireWholeState(); err != nil {
		return err
	}
	t.releasePublicIP(publicIP)
	return nil
}

func (t *transaction) releasePublicIP(publicIP *PublicIP) {
	publicIPKind.write(t, t.setAttachment(publicIP, record.Attachment{}), nil)
	t.quarantineAddress(publicIP)
}

// releaseOwnedPublicIPs is a part of the deletion of the current tenant.
func (t *transaction) releaseOwnedPublicIPs() {
	for _, publicIP := range t.tenant.publicIPs.Values() {
		t.releasePublicIP(publicIP)
	}
}

func (t *transaction) enablePublicIP(_ *apitypes.Operation, publicIP *PublicIP) *Error {
	if err := cmp.Or(t.requireWholeState(), t.checkRestoreAcknowledged()); err != nil {
		return err
	}
	t.setPublicIPDisabled(publicIP, false)
	return nil
}

func (t *transaction) setPublicIPDisabled(publicIP *PublicIP, isDisabled bool) {
	next := *publicIP
	next.Version, next.IsDisabled = t.version, isDisabled
	publicIPKind.write(t, publicIP, &next)
}

// detachFromDeletedTarget keeps the address allocated. It ignores a zero public.
func (t *transaction) detachFromDeletedTarget(networkID uint64, public flowtable.PublicAddress) {
	if public.AllocationID != 0 {
		publicIP := publicIPKind.findInNetwork(t.networksByID[networkID], public.AllocationID)
		next := *publicIP
		next.Version, next.Attachment = t.version, record.Attachment{}
		publicIPKind.write(t, publicIP, &next)
	}
}

// countAttachmentCost bounds the ports that gain or lose a block. The first shared address of a network also indexes its ports.
func countAttachmentCost(s *State, actor Actor, operation *apitypes.Operation) (count int) {
	tenant, err := s.resolveTenant(actor, operation.Tenant)
	if err != nil {
		return 0
	}
	if publicIP := publicIPKind.findByName(s, tenant, operation.Name); publicIP != nil && publicIP.IsShared() {
		count = min(2*blocksPerAddress, s.networksByID[publicIP.NetworkID].ports.Len())
	}
	target := operation.Target
	if operation.PublicIP != nil {
		target = operation.PublicIP.Target
	}
	if target != nil {
		if network, exists := tenant.networks.Get(target.Network); exists {
			count += min(blocksPerAddress, network.ports.Len()) + network.ports.Len()/elementsPerWrite
		}
	}
	return count
}

func (s *State) formatPublicIP(_ Actor, publicIP *PublicIP) apitypes.PublicIP {
	result := formatPublicIPRecord(s, publicIP)
	if publicIP.IsShared() {
		result.SharedUsage = s.networksByID[publicIP.NetworkID].blocks.getUsage(publicIP.Address)
	}
	return result
}

func formatPublicIPRecord(names nameResolver, publicIP *PublicIP) apitypes.PublicIP {
	result := apitypes.PublicIP{
		ID: publicIP.ID, Version: publicIP.Version, Name: publicIP.Name, Pool: names.getPoolName(publicIP.PoolID),
		Address: publicIP.Address.String(), Disabled: publicIP.IsDisabled,
	}
	switch {
	case publicIP.IsShared():
		result.Target = &apitypes.PublicIPTarget{Network: names.getNetworkName(publicIP.NetworkID)}
	case publicIP.PortID != 0:
		result.Target = &apitypes.PublicIPTarget{Port: names.getPortName(publicIP.NetworkID, publicIP.PortID)}
	case publicIP.VirtualIPID != 0:
		result.Target = &apitypes.PublicIPTarget{VirtualIP: names.getVirtualIPName(publicIP.NetworkID, publicIP.VirtualIPID)}
	}
	return result
}

// formatPortOutside returns nil if neither the port nor its network has a public IP.
func (s *State) formatPortOutside(port *Port) *apitypes.PortOutside {
	network, public := s.networksByID[port.NetworkID], port.GetPublicAddress()
	if s.LacksBlock(port) {
		return &apitypes.PortOutside{Status: apitypes.OutsideBlocksExhausted}
	}
	if public.AllocationID == 0 {
		return nil
	}
	publicIP := publicIPKind.findInNetwork(network, public.AllocationID)
	result := &apitypes.PortOutside{
		Status: apitypes.OutsideActive, PublicIP: publicIP.Name, Address: public.Address.String(),
		FirstPort: int(port.Outside.Shared.FirstPort), LastPort: int(port.Outside.Shared.LastPort),
	}
	if publicIP.IsDisabled {
		result.Status = apitypes.OutsideAddressDisabled
	}
	return result
}

// hasConsistentOutsideAccess reports whether the public IP that a loaded port names is attached to it or to its network.
func hasConsistentOutsideAccess(network *networkIndex, port *Port) bool {
	public, block := port.GetPublicAddress(), port.Outside.Shared
	if public.AllocationID == 0 {
		return port.Outside == flowtable.OutsideAccess{}
	}
	publicIP := publicIPKind.findInNetwork(network, public.AllocationID)
	if publicIP == nil || publicIP.Address != public.Address {
		return false
	}
	return publicIP.PortID == port.ID && block.FirstPort == 0 || publicIP.IsShared() && network.blocks.isFree(block)
}

package intent

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/tidwall/btree"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/wire/flowtable"
)

// An address gets a new owner only when no gateway can map it to an earlier one. Acknowledgments are outside the log, so a replica
// commits the version that all present and former gateways have applied, and an address is quarantined while its release is above
// that. A restore counts as the release of every free address, and awaits every host. test/models/quarantine.pml is the model.

var releasedAddressKind = &recordKind[ReleasedAddress]{
	name:  "released_address",
	codec: record.ReleasedAddressCodec,
	formatValue: func(_ nameResolver, _ Actor, released *ReleasedAddress) (string, any) {
		return released.Address.String(), map[string]string{"address": released.Address.String()}
	},
	identify: func(_ *State, released *ReleasedAddress) recordIdentity {
		return recordIdentity{id: released.ID, version: released.Version}
	},
	getSharedTable:      func(shared *sharedTables) *btree.Map[uint64, *ReleasedAddress] { return &shared.releasedAddresses },
	isConsistent:        func(s *State, released *ReleasedAddress) bool { return s.isUnusedPoolAddress(released.Address) },
	updateSharedIndexes: (*State).indexReleasedAddress,
}

// An AddressRange holds the IPv4 addresses from its first element to its second, as integers.
type AddressRange [2]uint32

func (r AddressRange) pack() uint64 { return uint64(r[0])<<32 | uint64(r[1]) }

func unpackAddressRange(packed uint64) AddressRange {
	return AddressRange{uint32(packed >> 32), uint32(packed)}
}

// AppendAddress extends ranges by an address that is above all of them.
func AppendAddress(ranges []AddressRange, address netip.Addr) []AddressRange {
	number := uint32(convertToNumber(address))
	if last := len(ranges) - 1; last >= 0 && ranges[last][1] == number-1 {
		ranges[last][1] = number
		return ranges
	}
	return append(ranges, AddressRange{number, number})
}

func (s *State) isUnusedPoolAddress(address netip.Addr) bool {
	pool := s.public.findPool(address)
	return pool != nil && pool.used.findFree(convertToNumber(address)) == convertToNumber(address)
}

// indexReleasedAddress relies on the records never being updated.
func (s *State) indexReleasedAddress(previous, next *ReleasedAddress) {
	if next != nil {
		pool := s.public.findPool(next.Address)
		pool.used.add(convertToNumber(next.Address))
		pool.released.Set(next.ID, next)
		s.public.releasedIDs.Set(convertToNumber(next.Address), next.ID)
		s.countQuarantined(next, +1)
		return
	}
	pool := s.public.findPool(previous.Address)
	pool.used.remove(convertToNumber(previous.Address))
	pool.released.Delete(previous.ID)
	s.public.releasedIDs.Delete(convertToNumber(previous.Address))
	s.countQuarantined(previous, -1)
}

func (s *State) isQuarantined(released *ReleasedAddress) bool {
	return released.Version > s.metadata.GatewayVersion
}

// countQuarantined ignores an address whose quarantine has ended.
func (s *State) countQuarantined(released *ReleasedAddress, increment int32) {
	if !s.isQuarantined(released) {
		return
	}
	s.public.findPool(released.Address).quarantinedCount += int(increment)
	counts := &s.public.quarantinedCounts
	collection.SetMapValue(counts, released.FormerTenantID, (*counts)[released.FormerTenantID]+increment)
	if (*counts)[released.FormerTenantID] == 0 {
		delete(*counts, released.FormerTenantID)
	}
}

// quarantineAddress must follow the deletion of publicIP.
func (t *transaction) quarantineAddress(publicIP *PublicIP) {
	t.metadata.LastID++ // A tenant's reserved ids would not be in the order of the releases.
	releasedAddressKind.write(t, nil, &ReleasedAddress{
		ID: t.metadata.LastID, Version: t.version, FormerTenantID: publicIP.TenantID, Address: publicIP.Address,
	})
}

// takeAddress prepares the allocation of an address of pool. If requested is invalid, it selects the lowest address that never
// had an owner, or else the one that was released first.
func (t *transaction) takeAddress(pool *poolIndex, requested netip.Addr) (netip.Addr, *Error) {
	if err := t.checkRestoreAcknowledged(); err != nil {
		return requested, err
	}
	var released *ReleasedAddress
	switch unused := pool.used.findFree(convertToNumber(pool.CIDR.Addr())); {
	case requested.IsValid() && t.isUnusedPoolAddress(requested):
		return requested, nil
	case requested.IsValid():
		id, _ := t.public.releasedIDs.Get(convertToNumber(requested))
		if released = collection.GetValue(&pool.released, id); released == nil {
			return requested, syntax.NewError(CodeStateConflict, "public_ip.address", "address %s is already allocated", requested)
		}
		if t.isQuarantined(released) {
			return requested, syntax.NewError(CodeStateConflict, "public_ip.address",
				"address %s is quarantined until every present or former gateway has acknowledged its release or is decommissioned", requested)
		}
	case unused <= getLastAddress(pool.CIDR):
		return convertToAddress(unused), nil
	default:
		if _, released, _ = pool.released.Min(); released == nil {
			return requested, syntax.NewError(CodeStateConflict, "public_ip.pool", "address pool %q is exhausted: all of %s is allocated", pool.Name, pool.CIDR)
		}
		if t.isQuarantined(released) {
			return requested, syntax.NewError(CodeStateConflict, "public_ip.pool",
				"address pool %q is exhausted: its unallocated addresses are quarantined until every present or former gateway has "+
					"acknowledged their release or is decommissioned", pool.Name)
		}
	}
	releasedAddressKind.write(t, released, nil)
	return released.Address, nil
}

// checkQuarantinedCount keeps a tenant from exhausting a pool by allocating and releasing while a gateway is unreachable.
func (t *transaction) checkQuarantinedCount() *Error {
	_, limit := publicIPKind.getQuotaUsage(t.tenant)
	if count := int(t.public.quarantinedCounts[t.tenant.ID]); t.actor.IsTenant() && count > limit {
		return syntax.NewError(CodeQuotaExceeded, "", "tenant %q has %d released addresses in quarantine, above its quota max_public_ips of %d: "+
			"create the public IP after their deletions are enforced", t.tenant.Name, count, limit)
	}
	return nil
}

// IsAwaitingRestoreAcknowledgments reports whether a host may hold a mapping of the history that the last restore discarded.
func (s *State) IsAwaitingRestoreAcknowledgments() bool {
	restore, _ := s.GetLastRestore()
	return restore.Version > s.metadata.GatewayVersion
}

func (s *State) checkRestoreAcknowledged() *Error {
	if !s.IsAwaitingRestoreAcknowledgments() {
		return nil
	}
	return syntax.NewError(CodeStateConflict, "",
		"no public address is allocated or enabled until every host has acknowledged the restore of a backup or is decommissioned")
}

// GetQuarantineScope returns what must be enforced to end every current quarantine, and the version up to which they have ended.
// Both are zero if there is none.
func (s *State) GetQuarantineScope() (scope span.Scope, endedVersion uint64) {
	if !s.HasLevel(Level4) || s.IsRestoreHeld() || len(s.public.quarantinedCounts) == 0 && !s.IsAwaitingRestoreAcknowledgments() {
		return scope, 0
	}
	restore, _ := s.GetLastRestore()
	scope = span.Scope{Version: restore.Version, NetworkIDs: []uint64{flowtable.GatewayTableID}}
	if _, last, exists := s.shared.releasedAddresses.Max(); exists {
		scope.Version = max(scope.Version, last.Version)
	}
	return scope, s.metadata.GatewayVersion
}

// DependsOnQuarantine reports whether a quarantine can refuse operation.
func DependsOnQuarantine(operation apitypes.Operation) bool {
	return operation.PublicIP != nil || operation.Type == apitypes.OperationAddressPoolDelete || operation.Type == apitypes.OperationPublicIPEnable
}

// MayBeBlockedByQuarantine is false if each such operation only needs any address of a pool that has enough free ones.
func (s *State) MayBeBlockedByQuarantine(operations []apitypes.Operation) bool {
	return s.IsAwaitingRestoreAcknowledgments() || len(s.public.quarantinedCounts) > 0 && slices.ContainsFunc(operations, func(operation apitypes.Operation) bool {
		if operation.PublicIP == nil {
			return DependsOnQuarantine(operation)
		}
		pool, address, err := s.resolvePool(operation.PublicIP)
		return err == nil && (address.IsValid() || pool.countFree() < len(operations))
	})
}

// advanceGatewayVersion ends the quarantine of the addresses that were released up to version.
func (s *State) advanceGatewayVersion(version uint64) {
	if version <= s.metadata.GatewayVersion || version > s.Version() || s.IsRestoreHeld() {
		return
	}
	s.shared.releasedAddresses.Reverse(func(_ uint64, released *ReleasedAddress) bool {
		if released.Version <= version {
			s.countQuarantined(released, -1)
		}
		return s.isQuarantined(released)
	})
	s.metadata.GatewayVersion = version
}

// confirmAddresses records that the latest table of a gateway has the restored allocations of ranges. That gateway has not
// acknowledged their release, so the lost history gave them no new owner. Nothing is allocated during a hold, so an address
// identifies its allocation.
func (s *State) confirmAddresses(ranges []AddressRange) {
	if ranges != nil && s.IsRestoreHeld() {
		s.metadata.ConfirmedAddresses = append([]AddressRange(nil), ranges...)
	}
}

// ListConfirmedAddresses returns the addresses that the release of the held restore leaves enabled. The slice is immutable.
func (s *State) ListConfirmedAddresses() []AddressRange { return s.metadata.ConfirmedAddresses }

// ContainsAddress requires that ranges ascend.
func ContainsAddress(ranges []AddressRange, address netip.Addr) bool {
	_, isFound := slices.BinarySearchFunc(ranges, uint32(convertToNumber(address)), func(r AddressRange, number uint32) int {
		return cmp.Compare(min(max(number, r[0]), r[1]), number)
	})
	return isFound
}

// disableUnconfirmedAddresses is a part of the release of a restore. Such an address may have got a new owner after the backup.
func (t *transaction) disableUnconfirmedAddresses() {
	t.addWork(workPerStep, t.public.allocations.Len())
	var unconfirmed []*PublicIP
	for _, publicIP := range t.PublicIPs {
		if !publicIP.IsDisabled && !ContainsAddress(t.metadata.ConfirmedAddresses, publicIP.Address) {
			unconfirmed = append(unconfirmed, publicIP)
		}
	}
	for _, publicIP := range unconfirmed {
		t.tenant = t.tenantsByID[publicIP.TenantID]
		t.setPublicIPDisabled(publicIP, true)
		t.writtenTenantIDs = append(t.writtenTenantIDs, publicIP.TenantID)
	}
	t.tenant, t.metadata.ConfirmedAddresses = nil, nil
}

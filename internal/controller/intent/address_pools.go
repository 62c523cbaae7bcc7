package intent

import (
	"cmp"
	"net/netip"

	"github.com/tidwall/btree"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/wire/flowtable"
)

// maxPoolCount bounds the routes of a gateway.
const maxPoolCount = 4096

// unroutablePrefixes cannot be in a pool.
var unroutablePrefixes = collection.MapSlice([]string{"0.0.0.0/8", "127.0.0.0/8", "169.254.0.0/16", "224.0.0.0/3"}, netip.MustParsePrefix)

var fieldCIDR = defineField("cidr", Level4, func(o *apitypes.Operation) bool { return o.CIDR != "" })

var addressPoolKind = &recordKind[AddressPool]{
	name:  "address_pool",
	codec: record.AddressPoolCodec,
	formatValue: func(_ nameResolver, _ Actor, pool *AddressPool) (string, any) {
		return pool.Name, formatPoolRecord(pool)
	},
	identify: func(_ *State, pool *AddressPool) recordIdentity {
		return recordIdentity{id: pool.ID, version: pool.Version, name: pool.Name}
	},
	getSharedTable:     func(shared *sharedTables) *btree.Map[uint64, *AddressPool] { return &shared.addressPools },
	getSharedNameTable: func(shared *sharedTables) *btree.Map[string, *AddressPool] { return &shared.addressPoolsByName },
	isConsistent: func(s *State, pool *AddressPool) bool {
		return pool.CIDR.IsValid() && pool.CIDR.Addr().Is4() && pool.CIDR == pool.CIDR.Masked() && s.public.findOverlappingPool(pool.CIDR) == nil
	},
	updateSharedIndexes: func(s *State, previous, next *AddressPool) {
		if next == nil {
			s.public.pools.Delete(convertToNumber(previous.CIDR.Addr()))
		} else {
			s.public.pools.Set(convertToNumber(next.CIDR.Addr()), &poolIndex{AddressPool: next})
		}
	},
	markChanged: func(t *transaction, previous, next *AddressPool) {
		t.markEntryChanged(flowtable.GatewayTableID, flowtable.KindPool, cmp.Or(previous, next).ID)
	},
}

func init() {
	type t = *transaction
	defineOperations(addressPoolKind, map[string]operationDescriptor{
		apitypes.OperationAddressPoolCreate: {
			level: Level4, effect: effectCreate, execute: t.createAddressPool, estimateCost: countOwnItems, required: fieldName | fieldCIDR,
		},
		apitypes.OperationAddressPoolDelete: {
			level: Level4, effect: effectDelete, execute: t.deleteAddressPool, estimateCost: countReleasedAddresses, required: fieldName,
		},
	})
}

// publicIndexes holds the indexes of all tenants' public addresses. A fork has none.
type publicIndexes struct {
	pools       btree.Map[uint64, *poolIndex] // By first address.
	allocations btree.Map[uint64, Allocation] // By address.
	// releasedIDs holds the id of each ReleasedAddress, by address.
	releasedIDs btree.Map[uint64, uint64]
	// quarantinedCounts holds, by the id of their former tenant, the number of quarantined addresses.
	quarantinedCounts map[uint64]int32
	disabledCount     int
}

// A poolIndex divides the addresses of a pool that have ever had an owner.
type poolIndex struct {
	*AddressPool
	used           addressSet // Allocated or released.
	allocatedCount int
	// released holds the released addresses by id, so the quarantined ones come last.
	released         btree.Map[uint64, *ReleasedAddress]
	quarantinedCount int
}

func (p *poolIndex) countFree() int {
	return 1<<(32-p.CIDR.Bits()) - p.allocatedCount - p.quarantinedCount
}

func getLastAddress(prefix netip.Prefix) uint64 {
	return convertToNumber(prefix.Addr()) + 1<<(32-prefix.Bits()) - 1
}

// findOverlappingPool returns nil if no pool has an address of prefix.
func (p *publicIndexes) findOverlappingPool(prefix netip.Prefix) (found *poolIndex) {
	p.pools.Descend(getLastAddress(prefix), func(_ uint64, pool *poolIndex) bool {
		if pool.CIDR.Overlaps(prefix) {
			found = pool
		}
		return false
	})
	return found
}

// findPool returns the pool that contains address, or nil.
func (p *publicIndexes) findPool(address netip.Addr) *poolIndex {
	if !address.Is4() {
		return nil
	}
	return p.findOverlappingPool(netip.PrefixFrom(address, address.BitLen()))
}

func (t *transaction) createAddressPool(operation *apitypes.Operation) *Error {
	cidr, err := syntax.ParseCIDR("cidr", operation.CIDR)
	if err := cmp.Or(t.requireWholeState(), syntax.ValidateName("name", operation.Name), err); err != nil {
		return err
	}
	if addressPoolKind.findByName(t.State, nil, operation.Name) != nil {
		return syntax.NewAlreadyExistsError("name", addressPoolKind.name, operation.Name)
	}
	if err := cmp.Or(addressPoolKind.checkPreconditions(t, operation, nil), t.checkPoolCIDR(cidr)); err != nil {
		return err
	}
	addressPoolKind.write(t, nil, &AddressPool{ID: t.allocateID(), Version: t.version, Name: operation.Name, CIDR: cidr})
	return nil
}

func (t *transaction) checkPoolCIDR(cidr netip.Prefix) *Error {
	for _, prefix := range unroutablePrefixes {
		if prefix.Overlaps(cidr) {
			return syntax.NewInvalidError("cidr", cidr, "a prefix that does not overlap "+prefix.String()+", which routers do not forward")
		}
	}
	if other := t.public.findOverlappingPool(cidr); other != nil {
		return syntax.NewError(CodeStateConflict, "cidr", "cidr %s overlaps %s of address pool %q", cidr, other.CIDR, other.Name)
	}
	if t.public.pools.Len() >= maxPoolCount {
		return syntax.NewError(CodeStateConflict, "name", "the cluster already has %d address pools, which is the limit", maxPoolCount)
	}
	t.addWork(workPerStep, t.CountHosts())
	for host := range t.Hosts() {
		if cidr.Contains(host.TunnelAddress.Addr()) {
			return syntax.NewError(CodeStateConflict, "cidr", "cidr %s contains the tunnel address %s of host %q", cidr, host.TunnelAddress, host.Name)
		}
	}
	return nil
}

// deleteAddressPool waits for the quarantine, which a new pool of the same prefix would otherwise lack.
func (t *transaction) deleteAddressPool(operation *apitypes.Operation) *Error {
	stored, err := addressPoolKind.resolveTarget(t, operation)
	if err := cmp.Or(t.requireWholeState(), err); err != nil {
		return err
	}
	pool := t.public.findPool(stored.CIDR.Addr())
	if pool.allocatedCount+pool.quarantinedCount > 0 {
		return syntax.NewError(CodeStateConflict, "name", "address pool %q still has %d allocated and %d quarantined addresses",
			pool.Name, pool.allocatedCount, pool.quarantinedCount)
	}
	for _, released := range pool.released.Values() {
		releasedAddressKind.write(t, released, nil)
	}
	addressPoolKind.write(t, stored, nil)
	return nil
}

func countReleasedAddresses(s *State, actor Actor, operation *apitypes.Operation) int {
	if pool := addressPoolKind.findByName(s, nil, operation.Name); pool != nil && !actor.IsTenant() && s.fork == nil {
		return s.public.findPool(pool.CIDR.Addr()).released.Len()
	}
	return 0
}

// AddressPools iterates over the pools in id order.
func (s *State) AddressPools(yield func(*AddressPool) bool) {
	collection.IterateValues(&s.getSharedTables().addressPools)(yield)
}

// GetAddressPoolByID returns nil if the pool does not exist.
func (s *State) GetAddressPoolByID(id uint64) *AddressPool { return addressPoolKind.findByID(s, id) }

func formatPoolRecord(pool *AddressPool) apitypes.AddressPool {
	return apitypes.AddressPool{ID: pool.ID, Version: pool.Version, Name: pool.Name, CIDR: pool.CIDR.String()}
}

// ListAddressPools returns a page of pools. A tenant may read them without their usage.
func (s *State) ListAddressPools(actor Actor, page Page) ([]apitypes.AddressPool, string, error) {
	if err := checkProviderRead(actor); err != nil && !actor.IsTenant() {
		return nil, "", err
	}
	return listPage(&s.getSharedTables().addressPoolsByName, page, nil, func(stored *AddressPool) apitypes.AddressPool {
		result := formatPoolRecord(stored)
		if !actor.IsTenant() {
			pool := s.public.findPool(stored.CIDR.Addr())
			result.Usage = &apitypes.PoolUsage{
				AllocatedCount: pool.allocatedCount, QuarantinedCount: pool.quarantinedCount,
				FreeCount: pool.countFree(),
			}
		}
		return result
	})
}

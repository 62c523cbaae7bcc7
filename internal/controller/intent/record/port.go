package record

import (
	"net/netip"
	"slices"
	"time"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/wire/flowtable"
)

// dnsNameOverhead is the tag and the length of a DNS name in a table entry.
const dnsNameOverhead = 2

// recentHostCount is the number of hosts before the previous one that a port remembers however long it stayed there.
const recentHostCount = 3

// settlingTime is long enough for a running host to have pulled a port's connections from all earlier ones.
const settlingTime = time.Minute

// A Port is an interface in a network.
type Port struct {
	ID, Version     uint64
	NetworkID       uint64
	HostID          uint64 // 0 if the port is unbound.
	MigrationHostID uint64 // The destination of a migration in progress, or 0.
	Name            string
	Addresses       []netip.Addr // The first is the primary address.
	Groups          []string
	MAC             [6]byte
	Disabled        bool

	// Zero at feature level 1.
	Limits         apitypes.PortLimits
	PreviousHostID uint64 // The last former HostID, which may be decommissioned; or 0.

	// Zero below feature level 3.
	EarlierHostIDs [recentHostCount + 1]uint64 // The former hosts before that one, the latest first; then zeros. Only SettledHostID can be the last.
	MoveCount      uint64                      // The number of times that the port has left a host.

	// Zero below feature level 4.
	GrantedHostIDs     []uint64 // Sorted. They may be decommissioned.
	IsMigrationOffered bool     // Only while the port has exactly one host.
	SettledHostID      uint64   // The last former host that had the port for settlingTime, or else its first.
	MoveUnixSeconds    int64    // When HostID last changed, or 0.

	// Outside has at most one of its fields, and none below feature level 4.
	Outside flowtable.OutsideAccess
	// VirtualPublicAddresses holds those of the virtual IPs that have the port as a candidate.
	VirtualPublicAddresses []netip.Addr

	// Zero below feature level 4.
	DNSName     string
	Labels      []string // Each is "key=value", in the order of the keys.
	IsSuspended bool     // The suspension of the tenant is not recorded in its ports.
}

// listEarlierHostIDs returns EarlierHostIDs without its zeros.
func (p *Port) listEarlierHostIDs() []uint64 {
	count := len(p.EarlierHostIDs)
	for count > 0 && p.EarlierHostIDs[count-1] == 0 {
		count--
	}
	return p.EarlierHostIDs[:count:count]
}

// ListHostIDs returns the hosts that the port is bound to: its current host, then its migration host.
func (p *Port) ListHostIDs() []uint64 {
	switch {
	case p.HostID == 0:
		return nil
	case p.MigrationHostID == 0:
		return []uint64{p.HostID}
	default:
		return []uint64{p.HostID, p.MigrationHostID}
	}
}

// ListLocations returns the ids, or 0, of all hosts that the port's table entry names. A nil port has none.
func (p *Port) ListLocations() (locations [3 + len(Port{}.EarlierHostIDs)]uint64) {
	if p != nil {
		locations[0], locations[1], locations[2] = p.HostID, p.MigrationHostID, p.PreviousHostID
		copy(locations[3:], p.EarlierHostIDs[:])
	}
	return locations
}

// ListFormerHostIDs returns the previous and the earlier hosts.
func (p *Port) ListFormerHostIDs() []uint64 {
	if p.PreviousHostID == 0 {
		return p.listEarlierHostIDs()
	}
	return append(p.listEarlierHostIDs(), p.PreviousHostID)
}

// WasEverBound ignores bindings that ended at feature level 1.
func (p *Port) WasEverBound() bool { return p.HostID != 0 || p.PreviousHostID != 0 }

// RecordMove updates the fields from which switches learn which hosts may hold the port's connections.
func (p *Port) RecordMove(previous *Port) {
	if previous.HostID != 0 {
		p.MoveCount++
	}
	// The guest may have run on the target of a migration that the move ends.
	hostIDs := slices.DeleteFunc(append([]uint64{previous.PreviousHostID}, previous.EarlierHostIDs[:]...), func(hostID uint64) bool {
		return hostID == previous.MigrationHostID
	})
	hostIDs = slices.DeleteFunc(slices.Insert(hostIDs, 0, previous.MigrationHostID), func(hostID uint64) bool {
		return hostID == 0 || hostID == p.HostID || hostID == p.PreviousHostID
	})
	clear(p.EarlierHostIDs[:])
	copy(p.EarlierHostIDs[:recentHostCount], hostIDs)
	if slices.Index(hostIDs, p.SettledHostID) >= recentHostCount {
		p.EarlierHostIDs[recentHostCount] = p.SettledHostID
	}
}

// RecordStay precedes RecordMove from feature level 4. After any number of quick moves, the connections may still be on SettledHostID.
func (p *Port) RecordStay(previous *Port, now time.Time) {
	if previous.HostID != 0 && (p.SettledHostID == 0 || now.Unix()-p.MoveUnixSeconds >= int64(settlingTime/time.Second)) {
		p.SettledHostID = previous.HostID
	}
	p.MoveUnixSeconds = now.Unix()
}

// GetTableSize returns 0 for a nil port, and for one without an entry at feature level 2.
func (p *Port) GetTableSize() int {
	if p == nil || !p.WasEverBound() {
		return 0
	}
	size := PortEntrySize + AddressSize*len(p.Addresses)
	if p.Outside != (flowtable.OutsideAccess{}) {
		size += OutsideAccessSize
	}
	if p.DNSName != "" {
		size += dnsNameOverhead + len(p.DNSName)
	}
	for _, group := range p.Groups {
		size += GroupLengthSize + len(group)
	}
	return size
}

// PortCodec is the stored form of a Port.
var PortCodec = newCodec(encodePort, decodePort)

func encodePort(p *Port, buffers *MessageBuffers) *storedpb.Port {
	addresses := slices.Grow(buffers.port.Addresses[:0], len(p.Addresses))[:len(p.Addresses)]
	for index, address := range p.Addresses {
		addresses[index] = AppendAddress(addresses[index][:0], address)
	}
	buffers.port = storedpb.Port{
		Id: p.ID, Version: p.Version, Name: p.Name, NetworkId: p.NetworkID,
		HostId: p.HostID, MigrationHostId: p.MigrationHostID, PreviousHostId: p.PreviousHostID,
		EarlierHostIds: p.listEarlierHostIDs(), MoveCount: p.MoveCount, GrantedHostIds: p.GrantedHostIDs, IsMigrationOffered: p.IsMigrationOffered,
		Addresses: addresses, Groups: p.Groups, Mac: p.MAC[:], Disabled: p.Disabled, DnsName: p.DNSName,
		SettledHostId: p.SettledHostID, MoveUnixSeconds: p.MoveUnixSeconds,
		Labels: p.Labels, IsSuspended: p.IsSuspended,
		MaxBitsPerSecond: p.Limits.BitsPerSecond, MaxPacketsPerSecond: p.Limits.PacketsPerSecond,
		MaxNewConnectionsPerSecond: p.Limits.NewConnectionsPerSecond, MaxConcurrentConnections: p.Limits.ConcurrentConnections,
	}
	encodeOutsideAccess(p, &buffers.port)
	return &buffers.port
}

func decodePort(m *storedpb.Port) *Port { return new(Port).overwrite(m) }

func (p *Port) overwrite(m *storedpb.Port) *Port {
	*p = Port{
		ID: m.Id, Version: m.Version, Name: m.Name, NetworkID: m.NetworkId,
		HostID: m.HostId, MigrationHostID: m.MigrationHostId, PreviousHostID: m.PreviousHostId, MoveCount: m.MoveCount,
		GrantedHostIDs: m.GrantedHostIds, IsMigrationOffered: m.IsMigrationOffered,
		Addresses: collection.MapSlice(m.Addresses, decodeAddress), Groups: m.Groups, Disabled: m.Disabled, Outside: decodeOutsideAccess(m),
		VirtualPublicAddresses: collection.MapSlice(m.VirtualPublicAddresses, decodeAddress), DNSName: m.DnsName,
		SettledHostID: m.SettledHostId, MoveUnixSeconds: m.MoveUnixSeconds,
		Labels: m.Labels, IsSuspended: m.IsSuspended,
		Limits: apitypes.PortLimits{
			BitsPerSecond: m.MaxBitsPerSecond, PacketsPerSecond: m.MaxPacketsPerSecond,
			NewConnectionsPerSecond: m.MaxNewConnectionsPerSecond, ConcurrentConnections: m.MaxConcurrentConnections,
		},
	}
	copy(p.MAC[:], m.Mac)
	copy(p.EarlierHostIDs[:], m.EarlierHostIds)
	return p
}

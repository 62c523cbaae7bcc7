package intent

import (
	"cmp"
	"net/netip"
	"time"

	"norvale.example/fabric/client"
)

// The records in this file are immutable once stored. Their stored form is in storedpb/records.proto.
// Version is always the version of the last transaction that wrote the record.

// A Host is a registered machine.
type Host struct {
	ID, Version    uint64
	CreatedVersion uint64
	Name, Rack     string
	TunnelAddress  netip.AddrPort
	Fenced         bool

	// Zero at feature level 1.
	HasPrivilegedTunnelPort bool
	TunnelMTU               uint16 // The largest guest MTU that the tunnel carries; 0 if unknown.
	EnrolledVersion         uint64
}

// A Tenant is a customer. Its Version also advances when one of its resources is written.
type Tenant struct {
	ID, Version uint64
	Name        string
	Quota       client.Quota

	CreatedVersion  uint64 // 0 if the tenant was created at feature level 1.
	NotifiedVersion uint64 // The last version at feature level 2 with its tenant_check, or with another tenant's change of its peerings.
}

// A Network is an address space of a tenant. Its name and CIDRs never change.
type Network struct {
	ID, Version uint64
	TenantID    uint64
	Name        string
	CIDRs       []netip.Prefix // Exactly one IPv4 prefix at feature level 1.
	MTU         uint16         // 0 selects the switch's default.
	DNSServers  []netip.Addr
}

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
	Limits         client.PortLimits
	PreviousHostID uint64 // The last former HostID, which may be decommissioned; or 0.

	// Zero below feature level 3.
	EarlierHostIDs [3]uint64 // The former hosts before that one, the latest first; then zeros.
	MoveCount      uint64    // The number of times that the port has left a host.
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

// A Rule is a prioritized match with an action.
type Rule struct {
	ID, Version     uint64
	NetworkID       uint64
	RemoteNetworkID uint64 // 0 matches every network; the id of a deleted network matches nothing.
	Name            string
	TargetGroup     string
	RemoteGroup     string
	RemoteCIDR      netip.Prefix
	Priority        uint16
	// PortMin and PortMax are the effective bounds. HasPortMin and HasPortMax record which were stated.
	PortMin, PortMax       uint16
	HasPortMin, HasPortMax bool
	Egress, Allow          bool
	IPVersion              uint8
	Protocol               uint8 // IP protocol number; 0 matches every protocol.

	MovedVersion uint64 // The last version at feature level 2 that changed NetworkID, or 0.
	// PeerCIDR is the CIDR of the remote network if another tenant owns it. It is invalid at feature level 1.
	PeerCIDR netip.Prefix
}

// GetRemoteGroupNetworkID returns the network whose group RemoteGroup names. It differs from NetworkID only
// in a rule that was written at feature level 2.
func (r *Rule) GetRemoteGroupNetworkID() uint64 { return cmp.Or(r.RemoteNetworkID, r.NetworkID) }

// A Peering is an active peering, or a request from the owner of network A to the owner of network B.
type Peering struct {
	ID, Version uint64
	A, B        string // "tenant/network"
	// BID is 0 in a request whose target did not exist or was deleted. Such a request can never be
	// accepted. It is stored so that the requester cannot probe for the names of other tenants.
	AID, BID uint64
	Active   bool
}

// A Token is an API credential.
type Token struct {
	ID, Version uint64
	TenantID    uint64
	Name, Role  string
	HostName    string
	SecretHash  string
	ExpiresAt   time.Time
}

// A Restore records that the state was restored from a backup. The versions strictly between
// BackupVersion and Version are discarded.
type Restore struct {
	BackupVersion, Version uint64
	Released               bool // Switches must not be reconciled until an operator releases the restore.
}

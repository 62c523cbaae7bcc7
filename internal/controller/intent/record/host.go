package record

import (
	"net/netip"
	"strconv"

	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/wire/flowtable"
)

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

	IsGateway, IsDraining bool // False below feature level 4.
}

// GetBinding returns the host as table entries name it.
func (h *Host) GetBinding() flowtable.Binding {
	return flowtable.Binding{
		HostID: h.ID, TunnelAddress: h.TunnelAddress, Fenced: h.Fenced, HasPrivilegedTunnelPort: h.HasPrivilegedTunnelPort, TunnelMTU: h.TunnelMTU,
	}
}

// A Machine is whatever holds a host's certificate at one tunnel address.
type Machine struct {
	HostID        uint64         `json:"host_id"`
	TunnelAddress netip.AddrPort `json:"tunnel_address"`
}

// GetMachine returns the machine that is registered for the host.
func (h *Host) GetMachine() Machine { return Machine{HostID: h.ID, TunnelAddress: h.TunnelAddress} }

// FormatPlaceholderName returns the name of an unregistered machine that has not presented its certificate.
func (m Machine) FormatPlaceholderName() string { return "unknown-" + strconv.FormatUint(m.HostID, 10) }

// HostCodec is the stored form of a Host.
var HostCodec = newCodec(encodeHost, decodeHost)

func encodeHost(h *Host, _ *MessageBuffers) *storedpb.Host {
	return &storedpb.Host{
		Id: h.ID, Version: h.Version, Name: h.Name, CreatedVersion: h.CreatedVersion, Rack: h.Rack,
		TunnelIp: h.TunnelAddress.Addr().AsSlice(), TunnelPort: uint32(h.TunnelAddress.Port()), Fenced: h.Fenced,
		HasPrivilegedTunnelPort: h.HasPrivilegedTunnelPort, TunnelMtu: uint32(h.TunnelMTU), EnrolledVersion: h.EnrolledVersion,
		IsGateway: h.IsGateway, IsDraining: h.IsDraining,
	}
}

func decodeHost(m *storedpb.Host) *Host {
	return &Host{
		ID: m.Id, Version: m.Version, Name: m.Name, CreatedVersion: m.CreatedVersion, Rack: m.Rack,
		TunnelAddress: netip.AddrPortFrom(decodeAddress(m.TunnelIp), uint16(m.TunnelPort)), Fenced: m.Fenced,
		HasPrivilegedTunnelPort: m.HasPrivilegedTunnelPort, TunnelMTU: uint16(m.TunnelMtu), EnrolledVersion: m.EnrolledVersion,
		IsGateway: m.IsGateway, IsDraining: m.IsDraining,
	}
}

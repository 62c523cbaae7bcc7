package changes

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"net/url"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/go-json-experiment/json"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/cluster"
)

const tableRetryTimeout = 5 * time.Second

// tableDump is client.HostTable with typed values, which decode several times faster.
type tableDump struct {
	Version uint64 `json:"version"`
	Entries []struct {
		NetworkID uint64     `json:"network_id"`
		Kind      string     `json:"kind"`
		Value     entryValue `json:"value"`
	} `json:"entries"`
}

// entryValue has the fields of every kind of entry.
type entryValue struct {
	ID    uint64         `json:"id"`
	CIDRs []netip.Prefix `json:"cidrs"`

	MAC       string       `json:"mac"`
	Addresses []netip.Addr `json:"addresses"`
	Groups    []string     `json:"groups"`
	Disabled  bool         `json:"disabled"`
	Bindings  []binding    `json:"bindings"`
	Outside   struct {
		OneToOne publicAddress `json:"one_to_one"`
		Shared   publicAddress `json:"shared"`
	} `json:"outside"`

	binding
	CIDR      netip.Prefix `json:"cidr"`
	FirstPort uint16       `json:"first_port"`
	Targets   []struct {
		PortID       uint64    `json:"port_id"`
		BindingCount int       `json:"binding_count"`
		Bindings     []binding `json:"bindings"`
	} `json:"targets"`

	Name        string `json:"name"`
	Direction   string `json:"direction"`
	Priority    int    `json:"priority"`
	Action      string `json:"action"`
	TargetGroup string `json:"target_group"`
	RemoteGroup string `json:"remote_group"`
	RemoteCIDR  string `json:"remote_cidr"`
	Protocol    uint8  `json:"protocol"`
	PortMin     *int   `json:"port_min"`
	PortMax     *int   `json:"port_max"`
	ICMP        struct {
		HasType bool `json:"has_type"`
		Type    int  `json:"type"`
		HasCode bool `json:"has_code"`
		Code    int  `json:"code"`
	} `json:"icmp"`

	Address     netip.Addr   `json:"address"`
	PortIDs     []uint64     `json:"port_ids"`
	Destination netip.Prefix `json:"destination"`
	PortID      uint64       `json:"port_id"`
	VirtualIPID uint64       `json:"virtual_ip_id"`
}

type publicAddress struct {
	Address netip.Addr `json:"address"`
}

type binding struct {
	hostAddress
	Fenced bool `json:"fenced"`
}

type hostAddress struct {
	HostID        uint64         `json:"host_id"`
	TunnelAddress netip.AddrPort `json:"tunnel_address"`
}

// RecordTables records the installed table of each of switches, or why it could not be read.
func (driver *Driver) RecordTables(ctx context.Context, switches []*cluster.Switch) error {
	hostIndexes := map[hostAddress]int{}
	for _, s := range driver.config.Cluster.Switches {
		hostIndexes[hostAddress{s.HostID, s.TunnelAddress}] = s.Index
	}
	return readConcurrently(ctx, len(switches), func(ctx context.Context, index int) error {
		dump, err := backoff.Retry(ctx, func() (tableDump, error) { return driver.readTable(ctx, switches[index].Name) },
			backoff.WithMaxElapsedTime(time.Duration(float64(tableRetryTimeout)*driver.config.TimeBoundFactor)))
		table := history.Table{Host: switches[index].Index, Version: dump.Version, Segments: dump.summarizeSegments(hostIndexes)}
		if err != nil {
			table.Error = err.Error()
		}
		driver.config.Writer.AddRecord(history.Record{Table: &table})
		return context.Cause(ctx)
	})
}

func (driver *Driver) readTable(ctx context.Context, host string) (dump tableDump, err error) {
	err = driver.sendGet(ctx, driver.replicas.selectReplica(noReplica), "/v1/hosts/"+url.PathEscape(host)+"/table", func(body io.Reader) error {
		return json.UnmarshalRead(body, &dump)
	})
	return dump, err
}

func (dump *tableDump) summarizeSegments(hostIndexes map[hostAddress]int) []history.SegmentSummary {
	segments := map[uint64]*model.Segment{}
	for index := range dump.Entries {
		entry := &dump.Entries[index]
		if segments[entry.NetworkID] == nil {
			segments[entry.NetworkID] = &model.Segment{}
		}
		switch segment, value := segments[entry.NetworkID], &entry.Value; entry.Kind {
		case "network":
			segment.CIDR = cmp.Or(value.CIDRs...)
		case "peer":
			segment.PeerCIDRs = append(segment.PeerCIDRs, value.CIDRs...)
		case "port":
			segment.Ports = append(segment.Ports, value.convertPort(hostIndexes))
		case "rule":
			segment.Rules = append(segment.Rules, value.convertRule())
		case "virtual_ip":
			segment.VirtualIPs = append(segment.VirtualIPs, model.SegmentVirtualIP{ID: value.ID, IP: value.Address, PortIDs: value.PortIDs})
		case "route":
			segment.Routes = append(segment.Routes,
				model.SegmentRoute{Name: value.Name, Destination: value.Destination, PortID: value.PortID, VirtualIPID: value.VirtualIPID})
		case "gateway":
			segment.Gateways = append(segment.Gateways, convertBinding([]binding{value.binding}, hostIndexes))
		case "pool":
			segment.Pools = append(segment.Pools, value.CIDR)
		case "mapping":
			mapping := model.Mapping{Address: value.Address, IsBlock: value.FirstPort != 0}
			for _, target := range value.Targets {
				mapping.PortID, mapping.Binding = target.PortID, convertBinding(target.Bindings[:target.BindingCount], hostIndexes)
			}
			segment.Mappings = append(segment.Mappings, mapping)
		}
	}
	var summaries []history.SegmentSummary
	for _, segment := range segments {
		summaries = append(summaries, segment.Summarize())
	}
	return summaries
}

// convertPort gives the port an invalid host unless it has one address.
func (value *entryValue) convertPort(hostIndexes map[hostAddress]int) model.SegmentPort {
	port := model.SegmentPort{
		ID: value.ID, IP: cmp.Or(value.Addresses...), Host: -1, Groups: value.Groups, IsBlocked: value.Disabled,
		PublicIP: value.Outside.OneToOne.Address, SharedIP: value.Outside.Shared.Address,
	}
	if mac, err := net.ParseMAC(value.MAC); err == nil {
		copy(port.MAC[:], mac)
	}
	if converted := convertBinding(value.Bindings, hostIndexes); len(value.Addresses) == 1 {
		port.Host, port.Fenced = converted.Host, converted.Fenced
	}
	return port
}

// convertBinding returns an invalid host unless there is one binding, with a host's current tunnel address.
func convertBinding(bindings []binding, hostIndexes map[hostAddress]int) model.Binding {
	if len(bindings) == 1 {
		if host, exists := hostIndexes[bindings[0].hostAddress]; exists {
			return model.Binding{Host: host, Fenced: bindings[0].Fenced}
		}
	}
	return model.Binding{Host: -1}
}

func (value *entryValue) convertRule() client.Rule {
	rule := client.Rule{
		Name: value.Name, Direction: value.Direction, Priority: value.Priority, Action: value.Action,
		TargetGroup: value.TargetGroup, RemoteGroup: value.RemoteGroup, RemoteCIDR: value.RemoteCIDR,
		Protocol: client.FormatProtocol(value.Protocol), PortMin: value.PortMin, PortMax: value.PortMax,
	}
	if value.ICMP.HasType {
		rule.ICMPType = &value.ICMP.Type
	}
	if value.ICMP.HasCode {
		rule.ICMPCode = &value.ICMP.Code
	}
	return rule
}

package apitypes

// A TableEntry is one entry of a switch's flow table.
type TableEntry struct {
	NetworkID uint64 `json:"network_id"`
	Network   string `json:"network,omitzero" doc:"tenant/network, unless the network has been deleted."`
	Kind      string `json:"kind" doc:"Such as network, port, peer or rule."`
	ID        uint64 `json:"id"`
	Value     any    `json:"value" doc:"The fields of the entry, which depend on its kind."`
}

// A HostTable is the flow table by which a switch forwards.
type HostTable struct {
	Version uint64       `json:"version"`
	Digest  string       `json:"digest"`
	Entries []TableEntry `json:"entries"`
}

// A HostDifference compares a switch's flow table with its target. A modified entry is in both lists.
type HostDifference struct {
	InstalledVersion uint64       `json:"installed_version"`
	TargetVersion    uint64       `json:"target_version"`
	Missing          []TableEntry `json:"missing" doc:"Entries of the target that are not installed."`
	Unexpected       []TableEntry `json:"unexpected" doc:"Installed entries that are not in the target."`
}

// A HostImpact summarizes what releasing a restore would change on one switch. A modified entry counts
// as both added and removed.
type HostImpact struct {
	Host              string   `json:"host"`
	Unregistered      bool     `json:"unregistered,omitzero" doc:"The restored state does not register this machine. It keeps its table until it enrolls again or is decommissioned."`
	Error             string   `json:"error,omitzero" doc:"Why the switch's table could not be read. The other fields then describe its last answer during the hold, if any."`
	BlocksRelease     bool     `json:"blocks_release,omitzero" doc:"The switch's table is unknown, although it is connected or rejected, or an earlier report listed its ports. The release then needs disconnect_ports."`
	InstalledVersion  uint64   `json:"installed_version,omitzero"`
	AddedEntryCount   int      `json:"added_entry_count"`
	RemovedEntryCount int      `json:"removed_entry_count"`
	AddedRules        []string `json:"added_rules,omitzero" doc:"Each is tenant/network/rule."`
	RemovedRules      []string `json:"removed_rules,omitzero"`
}

// A Connection is an entry of a switch's connection table.
type Connection struct {
	InitiatorPortID       uint64 `json:"initiator_port_id" doc:"0 for the outside."`
	ResponderPortID       uint64 `json:"responder_port_id" doc:"0 for the outside."`
	Protocol              uint8  `json:"protocol" doc:"IP protocol number."`
	Initiator             string `json:"initiator" doc:"IP:port."`
	Responder             string `json:"responder" doc:"IP:port."`
	PublicPort            uint16 `json:"public_port,omitzero" doc:"The initiator's port on a shared address."`
	State                 string `json:"state"`
	TCPState              string `json:"tcp_state,omitempty" doc:"For TCP, the state as Linux nf_conntrack names it, in lower case."`
	ExpiresInMilliseconds int64  `json:"expires_in_ms"`
}

// HostConnections lists the connections that a switch tracks.
type HostConnections struct {
	ConnectionCount int          `json:"connection_count" doc:"The size of the table, which can exceed the number of connections listed."`
	Connections     []Connection `json:"connections"`
}

// HostCounters holds a switch's counters since its process started.
type HostCounters struct {
	Counters        map[string]uint64 `json:"counters"`
	Drops           map[string]uint64 `json:"drops" doc:"Dropped packets by reason."`
	CachedFlowCount int               `json:"cached_flow_count"`
	ConnectionCount int               `json:"connection_count"`

	PendingDeviceVersion uint64 `json:"pending_device_version,omitzero" doc:"The switch is still creating the TAP devices of this or a later version."`
}

// A TraceRequest describes the first packet of a connection.
type TraceRequest struct {
	Port            string `json:"port" doc:"Name of the sending port, or with inbound of the receiving port."`
	SourceIP        string `json:"source_ip,omitzero" doc:"Defaults to the address of the sending port."`
	DestinationIP   string `json:"destination_ip,omitzero" doc:"Required, except that inbound defaults to the port's public address."`
	Protocol        string `json:"protocol" doc:"As in a rule."`
	SourcePort      uint16 `json:"source_port,omitzero"`
	DestinationPort uint16 `json:"destination_port,omitzero"`
	ICMPType        *uint8 `json:"icmp_type,omitzero" doc:"Defaults to 8, an echo request."`
	ICMPCode        uint8  `json:"icmp_code,omitzero"`
	Inbound         bool   `json:"inbound,omitzero" doc:"The packet comes from source_ip in the outside, through a gateway."`
}

// Values of TraceResult.Verdict.
const (
	VerdictDeliver = "deliver"
	VerdictDrop    = "drop"
	VerdictUnknown = "unknown" // The switch did not answer.
)

// A Trace holds the verdicts for one packet.
type Trace struct {
	Desired     TraceResult  `json:"desired" doc:"By the latest committed version."`
	Source      *TraceResult `json:"source,omitzero" doc:"By the table installed on the sending port's switch. Absent if the port is unbound."`
	Destination *TraceResult `json:"destination,omitzero" doc:"By the table installed on the receiving port's switch. Absent if there is none."`

	PublicAddress string        `json:"public_address,omitzero" doc:"The port's address in the outside, if the packet passes a gateway."`
	Gateways      []TraceResult `json:"gateways,omitzero" doc:"Whether the table of each unfenced gateway maps that address to the port. A tenant token gets each distinct result once."`
}

// A TraceResult is the verdict of one table.
type TraceResult struct {
	Host            string     `json:"host,omitzero" doc:"Absent for tenant tokens."`
	Version         uint64     `json:"version,omitzero"`
	Verdict         string     `json:"verdict" enum:"deliver,drop,unknown"`
	Reason          string     `json:"reason,omitzero" doc:"The drop reason, or why the verdict is unknown."`
	DestinationPort string     `json:"destination_port,omitzero" doc:"tenant/port. Absent if the token cannot read that tenant."`
	Route           string     `json:"route,omitzero" doc:"The route that takes or drops the packet."`
	Egress          *TraceRule `json:"egress,omitzero"`
	Ingress         *TraceRule `json:"ingress,omitzero"`
}

// A TraceRule is the decision of the rules of one direction.
type TraceRule struct {
	Action   string `json:"action" enum:"allow,deny"`
	Rule     string `json:"rule,omitzero" doc:"Name of the deciding rule. Absent if the default action decided, or if hidden."`
	Priority int    `json:"priority,omitzero"`
	Hidden   bool   `json:"hidden,omitzero" doc:"The rules belong to a tenant that the token cannot read."`
}

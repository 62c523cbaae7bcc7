package apitypes

import "time"

// UsageBytes are the billable bytes of a port or a tenant. They count the Ethernet frames that the rules have let pass.
type UsageBytes struct {
	InternalSentBytes    uint64 `json:"internal_sent_bytes" doc:"To ports of the same or a peered network."`
	OutsideSentBytes     uint64 `json:"outside_sent_bytes" doc:"To a gateway."`
	OutsideReceivedBytes uint64 `json:"outside_received_bytes" doc:"From a gateway."`
}

// Usage has the bytes of one port or tenant since its creation. They never decrease.
type Usage struct {
	ID   uint64 `json:"id"`
	Name string `json:"name,omitzero" doc:"Absent if the port or tenant is deleted."`
	UsageBytes
	CollectionIntervalMilliseconds int64 `json:"collection_interval_ms,omitzero" doc:"The time between two reports of a connected switch. Absent in lists."`
}

// A UsageSample has the bytes that were collected in one interval.
type UsageSample struct {
	StartTime time.Time `json:"start_time"`
	UsageBytes
}

// PortStatus is what the controller and the switches know of a port. The counts start when its switch starts or the port arrives.
type PortStatus struct {
	Host          string            `json:"host,omitzero" doc:"Absent for tenant tokens."`
	HasDevice     *bool             `json:"has_device" doc:"Null if the switch does not answer."`
	HasGuest      *bool             `json:"has_guest" doc:"Null if the switch does not answer."`
	SentBytes     uint64            `json:"sent_bytes"`
	ReceivedBytes uint64            `json:"received_bytes"`
	Drops         map[string]uint64 `json:"drops" doc:"Dropped packets by reason."`
	Problems      []PortProblem     `json:"problems" doc:"What stops or limits the port's traffic now, and why it has lost packets in the last minute."`

	UnloggedPacketCount uint64 `json:"unlogged_packet_count,omitzero" doc:"Packets of logged rules that the flow log lacks."`
}

// A PortProblem is one cause of lost traffic.
type PortProblem struct {
	Reason string `json:"reason" doc:"Such as no_guest or fenced_host, or a drop reason."`
	Detail string `json:"detail"`
}

// NetworkRuleHits has what each rule of a network has decided since the switches started.
type NetworkRuleHits struct {
	Items           []RuleHits `json:"items" doc:"The rules with a hit, in order of name."`
	DefaultDenials  RuleHits   `json:"default_denials" doc:"The packets that no ingress rule matched."`
	Complete        bool       `json:"complete" doc:"Every switch of the network and its peers has answered."`
	UnansweredHosts []string   `json:"unanswered_hosts,omitzero" doc:"Up to 20 of the others. Absent for tenant tokens."`
	Time            time.Time  `json:"time" doc:"When the switches were asked."`
}

// RuleHits counts the packets that one rule has decided. A reply that passes by its connection counts for no rule.
type RuleHits struct {
	Rule        string    `json:"rule,omitzero"`
	PacketCount uint64    `json:"packet_count"`
	ByteCount   uint64    `json:"byte_count"`
	LastHitTime time.Time `json:"last_hit_time,omitzero"`
}

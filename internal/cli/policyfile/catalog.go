package policyfile

import "norvale.example/fabric/client"

// A Document is an exported policy. Its JSON encoding is a policy file.
type Document struct {
	Header
	Networks []client.Network `json:"networks"`
	Ports    []client.Port    `json:"ports"`
	Rules    []Rule           `json:"rules"`
	Peerings []client.Peering `json:"peerings"`

	VirtualIPs []client.VirtualIP `json:"virtual_ips"`
	Routes     []client.Route     `json:"routes"`
	PublicIPs  []client.PublicIP  `json:"public_ips"`
}

// kinds is in the order in which a transaction writes them: a resource follows those that it names.
var kinds = []anyKind{networkKind, peeringKind, ruleKind, portKind, virtualIPKind, routeKind, publicIPKind}

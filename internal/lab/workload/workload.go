// Package workload reads, validates and writes the input of a lab run: a directory with
// topology.json, events.jsonl, traffic.json and, optionally, criteria.json.
//
// Validation covers what the lab itself interprets. Whether an operation is legal is the
// controller's decision, so a workload may contain operations that it rejects.
package workload

import (
	"fmt"
	"net/netip"
	"strings"
	"time"

	"norvale.example/fabric/client"
)

// FormatVersion is the newest supported value of Topology.FormatVersion.
const FormatVersion = 1

// A Workload is the complete input of a lab run.
type Workload struct {
	Topology Topology
	Events   []Event // In file order.
	Traffic  Traffic
	Criteria Criteria
}

// A Topology is the state that is loaded before the first event.
type Topology struct {
	FormatVersion int            `json:"format_version,omitempty"` // Of all files of the workload. Absent means 1.
	Hosts         []Host         `json:"hosts"`
	Tenants       []Tenant       `json:"tenants"`
	Peerings      []Peering      `json:"peerings"`
	AddressPools  []netip.Prefix `json:"address_pools,omitempty"`
}

// A Host runs one switch.
type Host struct {
	Name      string `json:"name"`
	Rack      string `json:"rack"`
	Zone      string `json:"zone,omitempty"`
	IsGateway bool   `json:"gateway,omitzero"`
}

// A Tenant is a customer with its initial resources.
type Tenant struct {
	Name     string           `json:"name"`
	Networks []client.Network `json:"networks"`
	Ports    []client.Port    `json:"ports"`
	Rules    []client.Rule    `json:"rules"`
	// Each of PublicIPs needs an address.
	PublicIPs []client.PublicIP `json:"public_ips,omitempty"`
}

// CountResources returns the number of t's ports, rules and public IPs.
func (t *Tenant) CountResources() int {
	return len(t.Ports) + len(t.Rules) + len(t.PublicIPs)
}

// A Peering connects two networks, each written as "tenant/network".
type Peering struct {
	A string `json:"a"`
	B string `json:"b"`
}

// Milliseconds is a duration, or an offset from the time at which the topology is fully enforced.
type Milliseconds float64

// Duration converts m to a time.Duration.
func (m Milliseconds) Duration() time.Duration {
	return time.Duration(float64(m) * float64(time.Millisecond))
}

// ToMilliseconds converts duration, rounded to microseconds.
func ToMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Round(time.Microsecond).Microseconds()) / 1000
}

// ListHostNames returns the names of t.Hosts in order.
func (t *Topology) ListHostNames() []string {
	names := make([]string, len(t.Hosts))
	for index, host := range t.Hosts {
		names[index] = host.Name
	}
	return names
}

// IndexHosts maps each host name to its index in t.Hosts.
func (t *Topology) IndexHosts() map[string]int {
	indexes := make(map[string]int, len(t.Hosts))
	for index, host := range t.Hosts {
		indexes[host.Name] = index
	}
	return indexes
}

// ListOperations returns the operations that create the pools and gateways, the tenants and then the peerings of t.
// They can be split into transactions at any index.
func (t *Topology) ListOperations() []client.Operation {
	count := len(t.Tenants) + len(t.Peerings)
	for _, tenant := range t.Tenants {
		count += tenant.CountResources()
	}
	operations := make([]client.Operation, 0, count)
	for index, cidr := range t.AddressPools {
		operations = append(operations, client.Operation{Type: client.OperationAddressPoolCreate, Name: fmt.Sprint("pool-", index), CIDR: cidr.String()})
	}
	for _, host := range t.Hosts {
		if host.IsGateway {
			operations = append(operations, client.Operation{Type: client.OperationHostUpdate, Name: host.Name, Gateway: new(true)})
		}
	}
	for _, tenant := range t.Tenants {
		operations = append(operations, client.Operation{Type: client.OperationTenantCreate, Tenant: tenant.Name, Networks: tenant.Networks})
		for index := range tenant.Rules {
			operations = append(operations, client.Operation{Type: client.OperationRulePut, Tenant: tenant.Name, Rule: &tenant.Rules[index]})
		}
		// Explicit addresses come first, so that the controller does not allocate them to other ports.
		for _, isAllocated := range []bool{false, true} {
			for index := range tenant.Ports {
				if port := &tenant.Ports[index]; (port.IP == "") == isAllocated {
					operations = append(operations, client.Operation{Type: client.OperationPortCreate, Tenant: tenant.Name, Port: port})
				}
			}
		}
		for index := range tenant.PublicIPs {
			operations = append(operations, client.Operation{Type: client.OperationPublicIPCreate, Tenant: tenant.Name, PublicIP: &tenant.PublicIPs[index]})
		}
	}
	for _, peering := range t.Peerings {
		tenant, _, _ := strings.Cut(peering.A, "/")
		operations = append(operations, client.Operation{Type: client.OperationPeeringCreate, Tenant: tenant, A: peering.A, B: peering.B})
	}
	return operations
}

// Package policyfile reads and writes declarative YAML and JSON policies, and plans the transaction that
// makes a tenant equal to one. It checks the structure of a file. The controller validates the values, and
// Plan.LocateError maps its errors back to a file, line and field.
package policyfile

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"

	"norvale.example/fabric/client"
)

// FormatVersion is the only supported value of the optional field format_version.
const FormatVersion = 1

// A Policy is the union of all documents that describe one tenant.
type Policy struct {
	Tenant          string
	expectedVersion *uint64
	source          source // The document with expected_version, or else the first document.

	networks section[client.Network]
	ports    section[client.Port]
	rules    section[client.Rule]
	peerings section[client.Peering]
}

// A section holds the resources of one kind.
type section[Resource any] struct {
	isDeclared bool // Some document has the list, even if it is empty. Only declared sections are pruned.
	items      []item[Resource]
	sources    map[string]source // By item name.
}

type item[Resource any] struct {
	name     string
	resource Resource
	source   source
}

func (s *section[Resource]) isPruned(name string) bool {
	_, isListed := s.sources[name]
	return s.isDeclared && !isListed
}

// A source is the position of one mapping in a file.
type source struct {
	file   string
	line   int
	path   string // Such as "rules[3]". Empty for a document.
	fields []field
}

// newError returns an error of the form "file:line: path.field: message". fieldName may be empty.
func (s source) newError(fieldName, format string, arguments ...any) error {
	line := s.line
	if node := s.findField(fieldName); node != nil {
		line = node.Line
	}
	path := cmp.Or(strings.Trim(s.path+"."+fieldName, "."), "document")
	return fmt.Errorf("%s:%d: %s: %w", s.file, line, path, fmt.Errorf(format, arguments...))
}

// Each normalize function clears the read-only fields of a resource and rewrites equivalent spellings, so
// that equal resources have equal fields. It returns the name that identifies the resource in its section.

func normalizeNetwork(network *client.Network) string {
	network.ID, network.Version = 0, 0
	return network.Name
}

func normalizePort(port *client.Port) string {
	port.ID, port.Version, port.MigrationHost = 0, 0, ""
	if mac, err := net.ParseMAC(port.MAC); err == nil {
		port.MAC = mac.String()
	}
	port.Groups = slices.Compact(slices.Sorted(slices.Values(port.Groups)))
	return port.Name
}

func normalizeRule(rule *client.Rule) string {
	rule.ID, rule.Version = 0, 0
	for _, keyword := range []*string{&rule.Direction, &rule.Action, &rule.Protocol, &rule.AddressFamily} {
		*keyword = strings.ToLower(*keyword)
	}
	if rule.AddressFamily == client.AddressFamilyIPv4 {
		rule.AddressFamily = ""
	}
	return rule.Name
}

// normalizePeering also orders the sides, so that tenant owns A if it owns either side.
func normalizePeering(tenant string, peering *client.Peering) string {
	a, b := min(peering.A, peering.B), max(peering.A, peering.B)
	if !isOwnedBy(tenant, a) {
		a, b = b, a
	}
	*peering = client.Peering{A: a, B: b, State: strings.ToLower(peering.State)}
	if peering.State == client.PeeringActive {
		peering.State = ""
	}
	return a + " " + b
}

func isOwnedBy(tenant, qualifiedNetwork string) bool {
	return strings.HasPrefix(qualifiedNetwork, tenant+"/")
}

// isIncomingRequest reports whether peering is another tenant's request, which is not part of tenant's policy.
func isIncomingRequest(tenant string, peering client.Peering) bool {
	return peering.State == client.PeeringRequested && !isOwnedBy(tenant, peering.A)
}

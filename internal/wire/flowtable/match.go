package flowtable

import (
	"cmp"
	"math"
	"net/netip"
)

// The numeric fields of a packet share one word: from the top, protocol, destination port and remote address.
// Above each field is a guard bit, which a subtraction sets if the field borrows. So two subtractions
// compare all fields with their bounds.
const (
	addressField  = math.MaxUint32
	portShift     = 33
	portField     = (2*noPort - 1) << portShift
	protocolShift = 51
	protocolField = math.MaxUint8 << protocolShift
	guardBits     = 1<<(portShift-1) | 1<<(protocolShift-1) | 1<<(protocolShift+8)

	// noPort is the destination port of the protocols other than TCP and UDP. No port range includes it.
	noPort = 1 << 16
)

func packFields(protocol, port, address uint64) uint64 {
	return protocol<<protocolShift | port<<portShift | address
}

func packPacketFields(protocol uint8, destinationPort uint16, remoteIP netip.Addr) uint64 {
	port := uint64(destinationPort)
	if protocol != protocolTCP && protocol != protocolUDP {
		port = noPort
	}
	return packFields(uint64(protocol), port, getAddressKey(remoteIP))
}

// fieldBounds holds inclusive bounds of the packed fields.
type fieldBounds struct{ lower, upper uint64 }

// findMismatches returns 0 if all fields are within the bounds.
func (b fieldBounds) findMismatches(fields uint64) uint64 {
	return ((fields - b.lower) | (b.upper - fields)) & guardBits
}

func (b fieldBounds) enclose(other fieldBounds) fieldBounds {
	var enclosing fieldBounds
	for _, field := range [...]uint64{addressField, portField, protocolField} {
		enclosing.lower |= min(b.lower&field, other.lower&field)
		enclosing.upper |= max(b.upper&field, other.upper&field)
	}
	return enclosing
}

func (r *Rule) getBounds() fieldBounds {
	portMax, addressMin, addressMax := uint64(noPort), uint64(0), uint64(addressField)
	if r.PortMax != 0 {
		portMax = uint64(r.PortMax)
	}
	if r.RemoteCIDR.IsValid() {
		addressMin = getAddressKey(r.RemoteCIDR.Masked().Addr())
		addressMax = addressMin | addressField>>r.RemoteCIDR.Bits()
	}
	return fieldBounds{
		lower: packFields(uint64(r.Protocol), uint64(r.PortMin), addressMin),
		upper: packFields(uint64(cmp.Or(r.Protocol, math.MaxUint8)), portMax, addressMax),
	}
}

// A ruleFilter is the part of a rule that a scan reads. Its bounds are exact, and its selectors rarely admit
// a port that they do not select.
type ruleFilter struct {
	bounds                           fieldBounds
	targetMask, remoteMask           uint32
	targetWordIndex, remoteWordIndex uint8
}

// countMismatches returns the number of filters before the first one that admits the packet.
// Inlining would make the loop keep its operands on the stack.
//
//go:noinline
func countMismatches(filters []ruleFilter, query ruleQuery) int {
	fields, target, remote := query.fields, &query.target.filter, &query.remote.filter
	for index := range filters {
		filter := &filters[index]
		absentBits := target[filter.targetWordIndex]&filter.targetMask | remote[filter.remoteWordIndex]&filter.remoteMask
		if filter.bounds.findMismatches(fields)|uint64(absentBits) == 0 {
			return index
		}
	}
	return len(filters)
}

// An indexedRule is the part of a rule that is read after its filter has admitted a packet.
type indexedRule struct {
	entry           Entry
	id              uint64
	target, remote  selector
	remoteNetworkID uint64
	priority        uint16
	action          Action
	hasPortRange    bool
}

// indexRule returns false for a rule that matches no IPv4 packet.
func indexRule(networkID uint64, entry Entry) (Direction, ruleFilter, indexedRule, bool) {
	rule := entry.decodeRule()
	if rule.Family != IPv4 || rule.RemoteCIDR.Addr().Is6() {
		return 0, ruleFilter{}, indexedRule{}, false
	}
	indexed := indexedRule{entry: entry, id: rule.ID, remoteNetworkID: rule.RemoteNetworkID, priority: rule.Priority, action: rule.Action}
	indexed.hasPortRange = rule.PortMax != 0
	if rule.TargetGroup != "" {
		indexed.target = newSelector(networkID, rule.TargetGroup)
	}
	if rule.RemoteGroup != "" && !rule.IsRemoteGroupInRemoteNetwork {
		if cmp.Or(rule.RemoteNetworkID, networkID) != networkID {
			return 0, ruleFilter{}, indexedRule{}, false
		}
		indexed.remoteNetworkID = networkID
	}
	if indexed.remoteNetworkID != 0 || rule.RemoteGroup != "" {
		indexed.remote = newSelector(indexed.remoteNetworkID, rule.RemoteGroup)
	}
	filter := ruleFilter{bounds: rule.getBounds()}
	filter.targetWordIndex, filter.targetMask = indexed.target.getFilterBits()
	filter.remoteWordIndex, filter.remoteMask = indexed.remote.getFilterBits()
	return rule.Direction, filter, indexed, true
}

// selects reports whether the rule applies to both ports. The network is compared by id, so that
// a collision of selectors could not reach beyond one network.
func (r *indexedRule) selects(query ruleQuery) bool {
	return query.target.contains(r.target) && query.remote.contains(r.remote) &&
		(r.remoteNetworkID == 0 || r.remoteNetworkID == query.remote.networkID)
}

// comparePrecedence orders rules by descending priority, then deny before allow, then by id.
func comparePrecedence(a, b indexedRule) int {
	if a.priority != b.priority {
		return int(b.priority) - int(a.priority)
	}
	return cmp.Or(cmp.Compare(a.action, b.action), cmp.Compare(a.id, b.id))
}

func (r *indexedRule) hasPrecedence(other *indexedRule) bool {
	return other == nil || comparePrecedence(*r, *other) < 0
}

// A RuleMatch names the rule that decides one direction of a packet.
type RuleMatch struct {
	Action Action
	// RuleID is 0 if no rule matches and Action is the direction's default.
	RuleID   uint64
	Name     string
	Priority uint16
	// HasPortRange is set if the rule restricts the destination port.
	HasPortRange bool
}

func (r *indexedRule) getMatch() RuleMatch {
	_, fields := r.entry.open()
	return RuleMatch{Action: r.action, RuleID: r.id, Name: fields.readString(), Priority: r.priority, HasPortRange: r.hasPortRange}
}

package flowtabletest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"

	"norvale.example/fabric/internal/wire/flowtable"
)

// The default quota of rules, and the limits of a port.
const (
	MaxRuleCount    = 10_000
	maxGroupCount   = 256
	maxAddressCount = 65
)

// A PolicyShape describes random rules for a UDP flow between two ports with all the groups and addresses that
// a port may have. Each share is the probability that a rule's field does not match the flow.
type PolicyShape struct {
	TargetMissShare, RemoteMissShare, PortMissShare, ProtocolMissShare float64
	// AbsentGroupCount is the number of groups that neither port has. 0 means about a million.
	AbsentGroupCount int
	// IsPeered puts the ports in two networks, as of two tenants, that each have MaxRuleCount rules.
	IsPeered bool
}

// BuildTable returns a table of host 1 with the shape's rules, and the flow. Both of its port numbers may
// vary from 30,000 to 39,999 without a change of the verdict.
func (s PolicyShape) BuildTable(random *rand.Rand) (*flowtable.Table, flowtable.Flow) {
	networkIDs := [2]uint64{1, 1}
	entries := map[uint64][]flowtable.Entry{}
	if s.IsPeered {
		networkIDs[1] = 2
		entries[1] = append(entries[1], flowtable.Peer{NetworkID: 2, CIDRs: []netip.Prefix{netip.PrefixFrom(GetPortAddress(2, 0), 16)}}.Encode())
	}
	var ports [2]flowtable.Port
	for index, networkID := range networkIDs {
		port := NewPort(networkID, uint64(index+1)<<8, 1)
		for offset := range uint64(maxAddressCount - 1) {
			port.Addresses = append(port.Addresses, GetPortAddress(networkID, port.ID+offset+1))
		}
		for group := range maxGroupCount {
			port.Groups = append(port.Groups, formatGroupName(group))
		}
		ports[index], entries[networkID] = port, append(entries[networkID], port.Encode())
	}
	var sets []*flowtable.EntrySet
	for networkID := uint64(1); networkID <= networkIDs[1]; networkID++ {
		for index := range uint64(MaxRuleCount) {
			entries[networkID] = append(entries[networkID], s.drawRule(random, index+1).Encode())
		}
		set, _ := flowtable.NewEntrySet(networkID).Apply(entries[networkID], nil)
		sets = append(sets, set)
	}
	return flowtable.BuildTable(1, 1, sets...), flowtable.Flow{
		SourcePortID: ports[0].ID, SourceMAC: ports[0].MAC, Protocol: 17, SourcePort: 30_000, DestinationPort: 30_000,
		SourceIP: ports[0].Addresses[maxAddressCount-1], DestinationIP: ports[1].Addresses[maxAddressCount-1],
	}
}

func formatGroupName(index int) string { return fmt.Sprintf("group-%09d", index) }

func (s PolicyShape) drawRule(random *rand.Rand, id uint64) flowtable.Rule {
	drawGroup := func(missShare float64) string {
		if random.Float64() < missShare {
			return formatGroupName(maxGroupCount + random.IntN(cmp.Or(s.AbsentGroupCount, 1<<20)))
		}
		return formatGroupName(random.IntN(maxGroupCount))
	}
	rule := flowtable.Rule{
		ID: id, Name: fmt.Sprint("rule-", id), Direction: flowtable.Direction(id % 2), Action: flowtable.Allow, Family: flowtable.IPv4,
		TargetGroup: drawGroup(s.TargetMissShare), RemoteGroup: drawGroup(s.RemoteMissShare),
		Protocol: 17, PortMin: uint16(1 + random.IntN(20_000)), PortMax: uint16(40_000 + random.IntN(20_000)), Priority: 1,
	}
	if random.Float64() < s.PortMissShare {
		rule.PortMax = 29_999
	}
	if random.Float64() < s.ProtocolMissShare {
		rule.Protocol = 6
	}
	return rule
}

package services

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// recordTTL, in seconds, bounds how long a guest's cache outlasts a change.
	recordTTL = 5
	// maxAddressCount bounds the records of a name that several ports share. They fit maxUDPMessageSize.
	maxAddressCount = 50
	reverseZone     = "in-addr.arpa."
)

// answerFromTable fills reply and returns true unless the name belongs to the outside.
func answerFromTable(table *flowtable.Table, networkID uint64, question dns.Question, reply *dns.Msg) bool {
	name := dns.CanonicalName(question.Name)
	zone, records, exists := "", []dns.RR(nil), false
	if address, isReverse := parseReverseName(name); isReverse {
		// The operator's resolvers know the underlay's private addresses, and must not learn of the tenant's.
		if !address.IsPrivate() && table.IsOutsideAddress(networkID, address) {
			return false
		}
		_, zone, _ = strings.Cut(name, ".")
		records = findPointer(table, networkID, address, question.Name)
		exists = len(records) > 0
	} else if zone, records, exists = findAddresses(table, networkID, name, question.Name); zone == "" {
		return false
	}
	reply.Authoritative = true
	reply.Answer = slices.DeleteFunc(records, func(record dns.RR) bool {
		return record.Header().Rrtype != question.Qtype && question.Qtype != dns.TypeANY
	})
	if len(reply.Answer) == 0 {
		reply.Ns = []dns.RR{newSOA(zone)} // It gives the time for which the absence may be cached (RFC 2308).
	}
	if !exists {
		reply.Rcode = dns.RcodeNameError
	}
	return true
}

// findAddresses looks a canonical name up in the domains of the tenant's visible networks, of which the longest match decides.
// A single label stands for a port of the caller's own network. zone is "" for a name of the outside.
func findAddresses(table *flowtable.Table, networkID uint64, name, owner string) (zone string, records []dns.RR, exists bool) {
	label, parent, _ := strings.Cut(name, ".")
	if parent == "" {
		if records = listAddressRecords(table, networkID, label, owner); len(records) > 0 {
			return name, records, true
		}
	}
	for network := range table.IterateTenantNetworks(networkID) {
		domain := network.GetDNSDomain() + "."
		if len(domain) > len(zone) && dns.IsSubDomain(domain, name) {
			zone = domain
		}
		if parent == domain && len(records) == 0 {
			records = listAddressRecords(table, network.ID, label, owner)
		}
		exists = exists || dns.IsSubDomain(name, domain)
	}
	if name == zone {
		records = append(records, newSOA(zone))
	}
	return zone, records, exists || len(records) > 0
}

func listAddressRecords(table *flowtable.Table, networkID uint64, label, owner string) (records []dns.RR) {
	for address := range table.ResolveName(networkID, label) {
		if records = append(records, &dns.A{Hdr: newHeader(owner, dns.TypeA), A: address.AsSlice()}); len(records) == maxAddressCount {
			break
		}
	}
	rand.Shuffle(len(records), func(first, second int) { records[first], records[second] = records[second], records[first] })
	return records
}

// findPointer returns the name of the bound port that has address, unless it is another tenant's.
func findPointer(table *flowtable.Table, networkID uint64, address netip.Addr, owner string) []dns.RR {
	port, found := table.FindEndpoint(networkID, address)
	if !found || port.BindingCount == 0 || port.GetDNSName() == "" || table.GetTenantID(port.NetworkID) != table.GetTenantID(networkID) {
		return nil
	}
	network, _ := table.GetNetwork(port.NetworkID)
	return []dns.RR{&dns.PTR{Hdr: newHeader(owner, dns.TypePTR), Ptr: port.GetDNSName() + "." + network.GetDNSDomain() + "."}}
}

func parseReverseName(name string) (netip.Addr, bool) {
	labels, isReverse := strings.CutSuffix(name, "."+reverseZone)
	reversed, err := netip.ParseAddr(labels)
	if !isReverse || err != nil || !reversed.Is4() {
		return netip.Addr{}, false
	}
	octets := reversed.As4()
	slices.Reverse(octets[:])
	return netip.AddrFrom4(octets), true
}

func newHeader(owner string, recordType uint16) dns.RR_Header {
	return dns.RR_Header{Name: owner, Rrtype: recordType, Class: dns.ClassINET, Ttl: recordTTL}
}

// newSOA has the values of a locally served zone (RFC 6303, section 3), with a short time for negative answers.
func newSOA(zone string) dns.RR {
	return &dns.SOA{Hdr: newHeader(zone, dns.TypeSOA), Ns: zone, Mbox: "nobody.invalid.", Serial: 1, Refresh: 3600, Retry: 1200, Expire: 604800, Minttl: recordTTL}
}

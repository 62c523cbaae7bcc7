package services

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

func newQuery(name string, recordType uint16) *dns.Msg {
	return new(dns.Msg).SetQuestion(name, recordType)
}

// summarizeReply returns the response code and the sorted data of the answers.
func summarizeReply(reply *dns.Msg) string {
	var values []string
	for _, record := range reply.Answer {
		values = append(values, dns.Field(record, 1))
	}
	slices.Sort(values)
	return strings.Join(append([]string{dns.RcodeToString[reply.Rcode]}, values...), " ")
}

func answerWithAddress(writer dns.ResponseWriter, request *dns.Msg) {
	reply := new(dns.Msg).SetReply(request).SetEdns0(4096, false)
	reply.Answer = []dns.RR{&dns.A{Hdr: newHeader(request.Question[0].Name, dns.TypeA), A: net.IPv4(192, 0, 2, 80)}}
	_ = writer.WriteMsg(reply)
}

func TestNamesOfTheTable(t *testing.T) {
	f := newFixture(t, Options{Resolvers: []netip.AddrPort{startResolver(t, answerWithAddress)}})
	const forwarded = "NOERROR 192.0.2.80"
	for _, test := range []struct {
		port       flowtable.Port
		name       string
		recordType uint16
		expected   string
	}{
		{redGuest, "web.red.example.", dns.TypeA, "NOERROR 10.0.0.3 10.0.0.4"},
		{redGuest, "WEB.Red.example.", dns.TypeANY, "NOERROR 10.0.0.3 10.0.0.4"},
		{redGuest, "web.", dns.TypeA, "NOERROR 10.0.0.3 10.0.0.4"},
		{redGuest, "web.red.example.", dns.TypeAAAA, "NOERROR"},
		{redGuest, "red.example.", dns.TypeA, "NOERROR"},
		{redGuest, "red.example.", dns.TypeSOA, "NOERROR red.example."},
		{redGuest, "stopped.red.example.", dns.TypeA, "NXDOMAIN"},
		{redGuest, "a.web.red.example.", dns.TypeA, "NXDOMAIN"},
		{redGuest, "database.data.red.example.", dns.TypeA, "NOERROR 10.3.0.2"},
		{redGuest, "secret.red.example.", dns.TypeA, "NXDOMAIN"},
		{redGuest, "3.0.0.10.in-addr.arpa.", dns.TypePTR, "NOERROR web.red.example."},
		{redGuest, "2.0.3.10.in-addr.arpa.", dns.TypePTR, "NOERROR database.data.red.example."},
		{redGuest, "6.0.0.10.in-addr.arpa.", dns.TypePTR, "NXDOMAIN"},
		{redGuest, "2.100.51.198.in-addr.arpa.", dns.TypePTR, "NXDOMAIN"},
		{redGuest, "1.1.168.192.in-addr.arpa.", dns.TypePTR, "NXDOMAIN"},
		{redGuest, "1.2.0.192.in-addr.arpa.", dns.TypePTR, forwarded},
		{redGuest, "www.example.", dns.TypeA, forwarded},
		{redGuest, "example.", dns.TypeA, forwarded},
		{redGuest, "www.example.", dns.TypeAXFR, "REFUSED"},
		{blueGuest, "web.", dns.TypeA, "NOERROR 10.0.0.9"},
		{blueGuest, "web.fabric.internal.", dns.TypeA, "NOERROR 10.0.0.9"},
		{blueGuest, "web.red.example.", dns.TypeA, forwarded},
		{blueGuest, "3.0.0.10.in-addr.arpa.", dns.TypePTR, "NXDOMAIN"},
	} {
		reply := f.exchangeQuery(test.port, newQuery(test.name, test.recordType))
		require.Equal(t, test.expected, summarizeReply(reply), "%s of port %d", test.name, test.port.ID)
		require.Equal(t, test.name, reply.Question[0].Name)
		require.Nil(t, reply.IsEdns0())
		require.Equal(t, reply.Authoritative && len(reply.Answer) == 0, len(reply.Ns) == 1, "SOA of %s", test.name)
	}
}

func TestEDNS(t *testing.T) {
	f := newFixture(t, Options{})
	for index := range 2 * maxAddressCount {
		f.putEntries(1, newNamedPort(uint64(100+index), fmt.Sprint("10.0.0.", 100+index), "pool").Encode())
	}
	request := newQuery("pool.red.example.", dns.TypeA)
	require.True(t, f.exchangeQuery(redGuest, request).Truncated)

	edns := request.SetEdns0(4096, true).IsEdns0()
	edns.Option = []dns.EDNS0{&dns.EDNS0_COOKIE{Code: dns.EDNS0COOKIE, Cookie: "0123456789abcdef"}}
	reply := f.exchangeQuery(redGuest, request)
	require.False(t, reply.Truncated)
	require.Len(t, reply.Answer, maxAddressCount)
	require.Empty(t, reply.IsEdns0().Option)

	edns.SetVersion(1)
	require.Equal(t, dns.RcodeBadVers, f.exchangeQuery(redGuest, request).Rcode)
}

func TestOutsideNamesNeedAResolverAndTheEgressRules(t *testing.T) {
	request := newQuery("www.example.", dns.TypeA)
	require.Equal(t, "REFUSED", summarizeReply(newFixture(t, Options{}).exchangeQuery(redGuest, request)))

	f := newFixture(t, Options{Resolvers: []netip.AddrPort{startResolver(t, answerWithAddress)}})
	f.putEntries(1, flowtable.Rule{ID: 1, Direction: flowtable.Egress, Priority: 50, Action: flowtable.Deny, Family: flowtable.IPv4}.Encode())
	require.Equal(t, "REFUSED", summarizeReply(f.exchangeQuery(redGuest, request)))
	require.Equal(t, "NOERROR 10.0.0.2", summarizeReply(f.exchangeQuery(redGuest, newQuery("client.", dns.TypeA))))
	exception := datapathtest.NewIngressRule(2, packet.ProtocolUDP, flowtable.DNSPort)
	exception.Direction = flowtable.Egress
	f.putEntries(1, exception.Encode())
	require.Equal(t, "NOERROR 192.0.2.80", summarizeReply(f.exchangeQuery(redGuest, request)))
}

func TestRuleForTheOwnNetworkAllowsNoOutsideName(t *testing.T) {
	f := newFixture(t, Options{Resolvers: []netip.AddrPort{startResolver(t, answerWithAddress)}})
	for _, step := range []struct {
		priority         uint16
		action           flowtable.Action
		prefix, expected string
	}{
		{90, flowtable.Allow, "10.0.0.0/24", "NOERROR 192.0.2.80"}, // The default action decides.
		{10, flowtable.Deny, "0.0.0.0/0", "REFUSED"},
		{20, flowtable.Allow, "10.0.0.0/8", "REFUSED"},
		{30, flowtable.Allow, "10.0.0.1/32", "NOERROR 192.0.2.80"},
		{40, flowtable.Deny, "10.0.0.0/16", "REFUSED"},
		{50, flowtable.Allow, "0.0.0.0/0", "NOERROR 192.0.2.80"},
	} {
		f.putEntries(1, flowtable.Rule{
			ID: uint64(step.priority), Direction: flowtable.Egress, Priority: step.priority, Action: step.action,
			Family: flowtable.IPv4, RemoteCIDR: netip.MustParsePrefix(step.prefix),
		}.Encode())
		require.Equal(t, step.expected, summarizeReply(f.exchangeQuery(redGuest, newQuery("www.example.", dns.TypeA))), step)
	}
}

func TestResolverGetsOnlyTheQuestion(t *testing.T) {
	requests := make(chan *dns.Msg, 8)
	misdirected := startResolver(t, func(writer dns.ResponseWriter, request *dns.Msg) {
		requests <- request.Copy()
		request.Question[0].Name = "other.example."
		answerWithAddress(writer, request)
	})
	f := newFixture(t, Options{Resolvers: []netip.AddrPort{misdirected, startResolver(t, answerWithAddress)}})
	request := newQuery("www.example.", dns.TypeA).SetEdns0(4096, true)
	request.RecursionDesired, request.Ns = false, []dns.RR{newSOA("example.")}
	request.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_SUBNET{Code: dns.EDNS0SUBNET, Family: 1, SourceNetmask: 32, Address: net.IPv4(10, 0, 0, 2)}}
	for range 2 {
		reply := f.exchangeQuery(redGuest, request)
		require.Equal(t, "NOERROR 192.0.2.80", summarizeReply(reply))
		require.Len(t, reply.Extra, 1)
	}
	require.Len(t, requests, 1, "the second query goes to the resolver that answered")
	actual := <-requests
	expected := newQuery("www.example.", dns.TypeA).SetEdns0(maxUDPMessageSize, true)
	expected.Id = actual.Id
	require.Equal(t, expected.String(), actual.String())
}

func TestPendingQueriesOfOnePortLeaveAnotherItsResolver(t *testing.T) {
	f := newFixture(t, Options{Resolvers: []netip.AddrPort{startResolver(t, answerWithAddress)}})
	f.getClient(redGuest.ID).forwardedCount.Store(maxForwardedCount)
	require.Equal(t, "SERVFAIL", summarizeReply(f.exchangeQuery(redGuest, newQuery("www.example.", dns.TypeA))))
	require.Equal(t, "NOERROR 10.0.0.2", summarizeReply(f.exchangeQuery(redGuest, newQuery("client.", dns.TypeA))))
	require.Equal(t, "NOERROR 192.0.2.80", summarizeReply(f.exchangeQuery(blueGuest, newQuery("www.example.", dns.TypeA))))
}

func TestDatagramThatIsNoQueryGetsNoAnswer(t *testing.T) {
	f := newFixture(t, Options{})
	response, err := new(dns.Msg).SetReply(newQuery("web.", dns.TypeA)).Pack()
	require.NoError(t, err)
	for _, payload := range [][]byte{nil, make([]byte, 40), []byte("this text is no DNS message"), response} {
		f.answerDatagram(f.getClient(redGuest.ID), f.buildRequest(flowtable.ServiceDNS, newGatewayFlow(redGuest).BuildUDP(4000, flowtable.DNSPort, payload)))
	}
	require.Empty(t, f.frames)
	require.EqualValues(t, 4, f.counters.dnsInvalid.Load())
}

func TestPacketLimitIsPerPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, request := newFixture(t, Options{}), newQuery("web.", dns.TypeA)
		for range packetBurst {
			f.exchangeQuery(redGuest, request)
		}
		require.False(t, f.submitQuery(redGuest, request))
		require.Equal(t, "NOERROR 10.0.0.9", summarizeReply(f.exchangeQuery(blueGuest, request)))
	})
}

// FuzzQuery checks that each reply can be parsed, and holds no record of another tenant.
func FuzzQuery(f *testing.F) {
	for _, request := range []*dns.Msg{
		newQuery("web.red.example.", dns.TypeA), newQuery("secret.red.example.", dns.TypeANY).SetEdns0(600, true),
		newQuery("2.100.51.198.in-addr.arpa.", dns.TypePTR), new(dns.Msg).SetUpdate("red.example."), newQuery(".", dns.TypeNS),
	} {
		encoded, err := request.Pack()
		require.NoError(f, err)
		f.Add(encoded)
	}
	server := newFixture(f, Options{})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		server.t = t
		server.answerDatagram(server.getClient(redGuest.ID), server.buildRequest(flowtable.ServiceDNS,
			newGatewayFlow(redGuest).BuildUDP(4000, flowtable.DNSPort, encoded[:min(len(encoded), 2*maxUDPMessageSize)])))
		if len(server.frames) > 0 {
			summary := summarizeReply(server.receiveReply(redGuest))
			require.NotRegexp(t, `10\.0\.0\.9|198\.51\.100|secret`, summary)
		}
	})
}

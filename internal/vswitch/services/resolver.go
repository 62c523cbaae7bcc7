package services

import (
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
)

// resolverTimeout lets a second resolver answer within the 5 s after which a stub resolver repeats its query.
const resolverTimeout = 2 * time.Second

// A resolver asks the operator's resolvers. It has no cache, so tenants share no state here but the choice among them.
type resolver struct {
	addresses []netip.AddrPort
	// preferredIndex is that of the resolver which last answered after another had not.
	preferredIndex atomic.Int32
}

// resolveQuestion returns the records and the response code for the one question of guestQuery. Without allowsTCP, they may be truncated.
func (r *resolver) resolveQuestion(guestQuery *dns.Msg, allowsTCP bool) *dns.Msg {
	edns := guestQuery.IsEdns0()
	request := &dns.Msg{Question: guestQuery.Question, MsgHdr: dns.MsgHdr{
		Id: dns.Id(), RecursionDesired: true, CheckingDisabled: guestQuery.CheckingDisabled, AuthenticatedData: guestQuery.AuthenticatedData,
	}}
	request.SetEdns0(maxUDPMessageSize, edns != nil && edns.Do())
	firstIndex := int(r.preferredIndex.Load())
	for attempt := range len(r.addresses) {
		index := (firstIndex + attempt) % len(r.addresses)
		response := exchangeMessage("udp", request, r.addresses[index])
		if response != nil && response.Truncated && allowsTCP {
			response = exchangeMessage("tcp", request, r.addresses[index])
		}
		if response == nil {
			continue
		}
		if attempt > 0 {
			r.preferredIndex.Store(int32(index))
		}
		return &dns.Msg{
			MsgHdr: dns.MsgHdr{Rcode: response.Rcode, Truncated: response.Truncated, AuthenticatedData: response.AuthenticatedData},
			Answer: response.Answer, Ns: response.Ns,
			Extra: slices.DeleteFunc(response.Extra, func(record dns.RR) bool { return record.Header().Rrtype == dns.TypeOPT }),
		}
	}
	return &dns.Msg{MsgHdr: dns.MsgHdr{Rcode: dns.RcodeServerFailure}}
}

// exchangeMessage uses a new socket, and so a random port. It returns nil unless the resolver answers the question.
func exchangeMessage(network string, request *dns.Msg, address netip.AddrPort) *dns.Msg {
	response, _, err := (&dns.Client{Net: network, Timeout: resolverTimeout}).Exchange(request, address.String())
	if err != nil || !response.Response || len(response.Question) != 1 || response.IsTsig() != nil ||
		response.Rcode != dns.RcodeSuccess && response.Rcode != dns.RcodeNameError {
		return nil
	}
	if asked, answered := request.Question[0], response.Question[0]; answered.Qtype != asked.Qtype || !strings.EqualFold(answered.Name, asked.Name) {
		return nil
	}
	return response
}

package diagnostics

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// recentDropAge is how long a drop stays among a port's problems.
const recentDropAge = time.Minute

// The reasons that replace others for a tenant's actor.
const (
	// reasonProvider stands for a reason that describes hosts or their load.
	reasonProvider = "provider"
	// reasonNotAccepted stands for peerReasons in a network with a hidden peer.
	reasonNotAccepted = "not_accepted"
)

// dropExplanations has the reasons that a tenant may read. One without a text is normal, and no problem.
var dropExplanations = map[string]string{
	"egress_denied":         "an egress rule denies them",
	"ingress_denied":        "an ingress rule, or the lack of one, denies them",
	"spoofed_source":        "the guest sends from a MAC or IP address that is not the port's",
	"no_destination":        "no bound port has their destination address, and no route or public IP leads there",
	"port_disabled":         "this port or the other one is disabled or suspended",
	"port_detached":         "the port has no device",
	"no_owner":              "no candidate has claimed their virtual IP",
	"route_loop":            "their route leads back to the sender",
	"bit_rate_limit":        "the port exceeds its limit of bits per second",
	"packet_rate_limit":     "the port exceeds its limit of packets per second",
	"connection_rate_limit": "the port exceeds its limit of new connections per second",
	"connection_limit":      "the port has reached its limit of concurrent connections",
	"nat_ports_exhausted":   "the port's block of the shared address has no free port toward their destination",
	"untranslatable":        "they belong to no connection that a public address can carry",
	"service_limit":         "the guest exceeds the limit of the switch's DNS and metadata services",
	"no_gateway":            "no gateway answers",
	"invalid_reply":         "their TCP flags or sequence numbers do not fit their connection",
	"exceeds_mtu":           "they exceed the path's MTU",
	"malformed_frame":       "they are malformed",
	"invalid_offload":       "their offload header is invalid",
	"unsupported_vlan":      "they have a VLAN tag",
	"unsupported_ipv6":      "",
	"unsupported_ethertype": "",
	"unanswered_arp":        "",
	reasonNotAccepted:       "the rules deny them, or their destination is absent or disabled",
	reasonProvider:          "the provider's network could not carry them",
}

// peerReasons differ for a peer's absent, disabled and denying port.
var peerReasons = []string{"egress_denied", "ingress_denied", "no_destination", "port_disabled", "no_owner"}

// getVisibleReason returns reason as the actor may read it.
func (s *portSubject) getVisibleReason(reason string) string {
	switch _, isExplained := dropExplanations[reason]; {
	case s.hasHiddenPeer && slices.Contains(peerReasons, reason):
		return reasonNotAccepted
	case s.actor.IsTenant() && !isExplained:
		return reasonProvider
	default:
		return reason
	}
}

// addDrops adds the drops of report to status, and one problem for each recent reason, the latest first.
func (s *portSubject) addDrops(status *client.PortStatus, report *protocol.PortReport) {
	s.hasHiddenPeer = s.hasHiddenPeer || s.actor.IsTenant() && report.DropsRevealPeer
	for _, drops := range report.Drops {
		status.Drops[s.getVisibleReason(drops.Reason)] += drops.PacketCount
	}
	slices.SortFunc(report.Drops, func(a, b *protocol.DropCount) int { return cmp.Compare(a.AgeMilliseconds, b.AgeMilliseconds) })
	for _, drops := range report.Drops {
		reason, age := s.getVisibleReason(drops.Reason), toDuration(drops.AgeMilliseconds)
		explanation, isExplained := dropExplanations[reason]
		isListed := slices.ContainsFunc(status.Problems, func(problem client.PortProblem) bool { return problem.Reason == reason })
		if age > recentDropAge || isExplained && explanation == "" || isListed {
			continue
		}
		if denial := report.LastDenial; denial != nil && reason == getDenialReason(denial) {
			explanation = describeDenial(denial, s.networkNames[denial.NetworkId])
		}
		status.Problems = append(status.Problems, newProblem(reason, "dropped packets: %d, the last %s ago: %s",
			status.Drops[reason], age.Truncate(time.Second), cmp.Or(explanation, "see the drop reasons in the manual")))
	}
}

func getDenialReason(denial *protocol.Denial) string {
	if denial.IsEgress {
		return flowtable.DropEgressDenied.String()
	}
	return flowtable.DropIngressDenied.String()
}

func describeDenial(denial *protocol.Denial, networkName string) string {
	network := "network " + networkName
	switch {
	case networkName == "":
		return "the rules of a former peer denied it"
	case denial.RuleId == 0:
		return "no ingress rule of " + network + " allowed it"
	case denial.RuleName == "":
		return "a deleted rule of " + network + " denied it"
	default:
		return fmt.Sprintf("rule %q of %s denied it", denial.RuleName, network)
	}
}

package apitypes

import "strconv"

// The names of IP protocols, for Rule.Protocol and TraceRequest.Protocol. Any protocol can also be written as its decimal number.
const (
	ProtocolICMP = "icmp"
	ProtocolTCP  = "tcp"
	ProtocolUDP  = "udp"
	ProtocolGRE  = "gre"
	ProtocolESP  = "esp"
	ProtocolVRRP = "vrrp"
	ProtocolSCTP = "sctp"
)

// ProtocolSyntax describes what ParseProtocol accepts.
const ProtocolSyntax = "tcp, udp, icmp, sctp, gre, esp, vrrp, or a number from 1 to 255"

var protocolNames = [256]string{1: ProtocolICMP, 6: ProtocolTCP, 17: ProtocolUDP, 47: ProtocolGRE, 50: ProtocolESP, 112: ProtocolVRRP, 132: ProtocolSCTP}

// ParseProtocol returns the number of an IP protocol, or 0 unless text has ProtocolSyntax.
func ParseProtocol(text string) uint8 {
	for number, name := range &protocolNames {
		if name == text {
			return uint8(number)
		}
	}
	number, err := strconv.ParseUint(text, 10, 8)
	if err != nil {
		return 0
	}
	return uint8(number)
}

// FormatProtocol returns the name of an IP protocol, or else its number. It returns "" for 0.
func FormatProtocol(number uint8) string {
	if number == 0 || protocolNames[number] != "" {
		return protocolNames[number]
	}
	return strconv.Itoa(int(number))
}

// HasPorts reports whether rules can match the ports of an IP protocol.
func HasPorts(protocol uint8) bool {
	name := protocolNames[protocol]
	return name == ProtocolTCP || name == ProtocolUDP || name == ProtocolSCTP
}

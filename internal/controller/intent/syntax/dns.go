package syntax

import (
	"strings"

	"norvale.example/fabric/client/apitypes"
)

const (
	maxDNSLabelLength = 63
	// maxDNSDomainLength leaves room for a label and its dot in a name of 253 characters.
	maxDNSDomainLength = 253 - maxDNSLabelLength - 1
	dnsLabelSyntax     = "1 to 63 ASCII letters, digits and inner hyphens"
)

// isDNSLabel accepts a host name's label (RFC 1123, section 2.1) in lower case.
func isDNSLabel(label string) bool {
	return label != "" && len(label) <= maxDNSLabelLength && label[0] != '-' && label[len(label)-1] != '-' &&
		strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-") == ""
}

// ParseDNSName returns the normal form of a label. It accepts "".
func ParseDNSName(field, text string) (string, *Error) {
	name := apitypes.NormalizeDNSName(text)
	if name != "" && !isDNSLabel(name) {
		return "", NewInvalidError(field, text, "one DNS label, without the domain: "+dnsLabelSyntax)
	}
	return name, nil
}

// ParseDNSDomain returns the normal form of a domain. It accepts "".
func ParseDNSDomain(field, text string) (string, *Error) {
	domain := apitypes.NormalizeDNSName(text)
	if domain == "" {
		return "", nil
	}
	for label := range strings.SplitSeq(domain, ".") {
		if !isDNSLabel(label) || len(domain) > maxDNSDomainLength {
			return "", NewInvalidError(field, text, "a domain of at most 189 characters whose labels have "+dnsLabelSyntax)
		}
	}
	return domain, nil
}

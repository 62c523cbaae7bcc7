package apitypes

import "strings"

// NormalizeDNSName returns a dns_name or dns_domain as it is stored: with ASCII letters in lower case, and without a final dot.
func NormalizeDNSName(name string) string {
	if name != "." {
		name = strings.TrimSuffix(name, ".")
	}
	return strings.Map(func(character rune) rune {
		if character >= 'A' && character <= 'Z' {
			return character - 'A' + 'a'
		}
		return character
	}, name)
}

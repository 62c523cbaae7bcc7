package intent

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

const (
	maxNameLength        = 253
	maxGroupCount        = 256
	maxAdditionalIPCount = 64
	maxDNSServerCount    = 8
	defaultTunnelPort    = 6081

	// maxGroupListSize keeps a tenant with the default count of ports below defaultMaxTableSize.
	maxGroupListSize = 4096
)

// validateName accepts names that are safe as a URL path segment, in "tenant/network" and on a terminal.
func validateName(field, name string) *Error {
	hasForbiddenCharacter := strings.ContainsFunc(name, func(character rune) bool {
		return character == '/' || character == ' ' || character == utf8.RuneError || !isPrintable(character)
	})
	if name == "" || name == "." || name == ".." || len(name) > maxNameLength || hasForbiddenCharacter {
		return newInvalidError(field, name,
			fmt.Sprintf(`1 to %d bytes of printable text without spaces or "/", other than "." and ".."`, maxNameLength))
	}
	return nil
}

func validateOptionalName(field, name string) *Error {
	if name == "" {
		return nil
	}
	return validateName(field, name)
}

func validateRange[N int | uint64](field string, value, minimum, maximum N) *Error {
	if value < minimum || value > maximum {
		return newError(CodeInvalid, field, "invalid %s %d: expected %d to %d", field, value, minimum, maximum)
	}
	return nil
}

func validateLength(field string, length, maximum int) *Error {
	if length > maximum {
		return newError(CodeInvalid, field, "%s has %d items, expected at most %d", field, length, maximum)
	}
	return nil
}

// parseGroups returns a copy of groups without duplicates, in their original order.
func parseGroups(field string, groups []string) ([]string, *Error) {
	if err := validateLength(field, len(groups), maxGroupCount); err != nil {
		return nil, err
	}
	unique, size := slices.Grow([]string(nil), len(groups)), 0
	isListed := make(map[string]bool, len(groups))
	for _, group := range groups {
		if err := validateName(field, group); err != nil {
			return nil, err
		}
		if !isListed[group] {
			isListed[group] = true
			unique, size = append(unique, group), size+len(group)
		}
	}
	if size > maxGroupListSize {
		return nil, newError(CodeInvalid, field, "the names in %s have %d bytes in total, expected at most %d",
			field, size, maxGroupListSize)
	}
	return unique, nil
}

func parseAddress(field, text string) (netip.Addr, *Error) {
	address, isValid := scanIPv4(text)
	if !isValid {
		return netip.Addr{}, newInvalidError(field, text, "an IPv4 address such as 10.0.0.5")
	}
	return address, nil
}

func parseAddresses(field string, texts []string, maxCount int) ([]netip.Addr, *Error) {
	if err := validateLength(field, len(texts), maxCount); err != nil {
		return nil, err
	}
	var addresses []netip.Addr
	for _, text := range texts {
		address, err := parseAddress(field, text)
		if err != nil {
			return nil, err
		}
		if slices.Contains(addresses, address) {
			return nil, newError(CodeInvalid, field, "%s lists %s twice", field, address)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

func parseCIDR(field, text string) (netip.Prefix, *Error) {
	prefix, isValid := scanIPv4Prefix(text)
	if !isValid {
		return netip.Prefix{}, newInvalidError(field, text, "an IPv4 prefix such as 10.0.0.0/24")
	}
	if prefix != prefix.Masked() {
		return netip.Prefix{}, newInvalidError(field, text, "a prefix without host bits, such as "+prefix.Masked().String())
	}
	return prefix, nil
}

func parseMAC(field, text string) ([6]byte, *Error) {
	mac, isValid := scanMAC(text)
	if !isValid || mac[0]&1 != 0 || mac == [6]byte{} {
		return [6]byte{}, newInvalidError(field, text, "a nonzero unicast MAC address such as 02:00:00:00:00:05")
	}
	return mac, nil
}

func parseTunnelAddress(text string) (netip.AddrPort, *Error) {
	addressText, portText, hasPort := strings.Cut(text, ":")
	if !hasPort {
		portText = strconv.Itoa(defaultTunnelPort)
	}
	address, isValid := scanIPv4(addressText)
	port, err := strconv.ParseUint(portText, 10, 16)
	if !isValid || err != nil || address.IsUnspecified() || address.IsMulticast() || port == 0 {
		const expected = "a unicast IPv4 address with an optional port, such as 192.0.2.7:6081"
		return netip.AddrPort{}, newInvalidError("tunnel_address", text, expected)
	}
	return netip.AddrPortFrom(address, uint16(port)), nil
}

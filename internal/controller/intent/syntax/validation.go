package syntax

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

const (
	MaxNameLength        = 253
	MaxGroupCount        = 256
	MaxAdditionalIPCount = 64
	MaxDNSServerCount    = 8
	defaultTunnelPort    = 6081

	// MaxGroupListSize keeps a tenant with the default count of ports below record.DefaultMaxTableSize.
	MaxGroupListSize = 4096
)

// ValidateName accepts names that are safe as a URL path segment, in "tenant/network" and on a terminal.
func ValidateName(field, name string) *Error {
	hasForbiddenCharacter := strings.ContainsFunc(name, func(character rune) bool {
		return character == '/' || character == ' ' || character == utf8.RuneError || !isPrintable(character)
	})
	if name == "" || name == "." || name == ".." || len(name) > MaxNameLength || hasForbiddenCharacter {
		return NewInvalidError(field, name,
			fmt.Sprintf(`1 to %d bytes of printable text without spaces or "/", other than "." and ".."`, MaxNameLength))
	}
	return nil
}

// ValidateOptionalName is ValidateName that also accepts "".
func ValidateOptionalName(field, name string) *Error {
	if name == "" {
		return nil
	}
	return ValidateName(field, name)
}

// ValidateRange accepts a value from minimum to maximum.
func ValidateRange[N int | uint64](field string, value, minimum, maximum N) *Error {
	if value < minimum || value > maximum {
		return NewError(CodeInvalid, field, "invalid %s %d: expected %d to %d", field, value, minimum, maximum)
	}
	return nil
}

func validateLength(field string, length, maximum int) *Error {
	if length > maximum {
		return NewError(CodeInvalid, field, "%s has %d items, expected at most %d", field, length, maximum)
	}
	return nil
}

// ParseGroups returns a copy of groups without duplicates, in their original order.
func ParseGroups(field string, groups []string) ([]string, *Error) {
	if err := validateLength(field, len(groups), MaxGroupCount); err != nil {
		return nil, err
	}
	unique, size := slices.Grow([]string(nil), len(groups)), 0
	isListed := make(map[string]bool, len(groups))
	for _, group := range groups {
		if err := ValidateName(field, group); err != nil {
			return nil, err
		}
		if !isListed[group] {
			isListed[group] = true
			unique, size = append(unique, group), size+len(group)
		}
	}
	if size > MaxGroupListSize {
		return nil, NewError(CodeInvalid, field, "the names in %s have %d bytes in total, expected at most %d",
			field, size, MaxGroupListSize)
	}
	return unique, nil
}

// ParseAddress accepts an IPv4 address.
func ParseAddress(field, text string) (netip.Addr, *Error) {
	address, isValid := ScanIPv4(text)
	if !isValid {
		return netip.Addr{}, NewInvalidError(field, text, "an IPv4 address such as 10.0.0.5")
	}
	return address, nil
}

// ParseAddresses accepts up to maxCount distinct IPv4 addresses.
func ParseAddresses(field string, texts []string, maxCount int) ([]netip.Addr, *Error) {
	if err := validateLength(field, len(texts), maxCount); err != nil {
		return nil, err
	}
	var addresses []netip.Addr
	for _, text := range texts {
		address, err := ParseAddress(field, text)
		if err != nil {
			return nil, err
		}
		if slices.Contains(addresses, address) {
			return nil, NewError(CodeInvalid, field, "%s lists %s twice", field, address)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

// ParseCIDR accepts an IPv4 prefix without host bits.
func ParseCIDR(field, text string) (netip.Prefix, *Error) {
	prefix, isValid := scanIPv4Prefix(text)
	if !isValid {
		return netip.Prefix{}, NewInvalidError(field, text, "an IPv4 prefix such as 10.0.0.0/24")
	}
	if prefix != prefix.Masked() {
		return netip.Prefix{}, NewInvalidError(field, text, "a prefix without host bits, such as "+prefix.Masked().String())
	}
	return prefix, nil
}

// ParseMAC accepts a nonzero unicast address.
func ParseMAC(field, text string) ([6]byte, *Error) {
	mac, isValid := ScanMAC(text)
	if !isValid || mac[0]&1 != 0 || mac == [6]byte{} {
		return [6]byte{}, NewInvalidError(field, text, "a nonzero unicast MAC address such as 02:00:00:00:00:05")
	}
	return mac, nil
}

// ParseTunnelAddress accepts a unicast IPv4 address with an optional port.
func ParseTunnelAddress(text string) (netip.AddrPort, *Error) {
	addressText, portText, hasPort := strings.Cut(text, ":")
	if !hasPort {
		portText = strconv.Itoa(defaultTunnelPort)
	}
	address, isValid := ScanIPv4(addressText)
	port, err := strconv.ParseUint(portText, 10, 16)
	if !isValid || err != nil || address.IsUnspecified() || address.IsMulticast() || port == 0 {
		const expected = "a unicast IPv4 address with an optional port, such as 192.0.2.7:6081"
		return netip.AddrPort{}, NewInvalidError("tunnel_address", text, expected)
	}
	return netip.AddrPortFrom(address, uint16(port)), nil
}

package syntax

import (
	"encoding/hex"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// The standard library's Unicode tables, and the syntax that its address parsers accept, change between Go releases.
// Apply must not, so it uses these equivalents of their behavior in Go 1.26.

// isPrintable is unicode.IsPrint for Unicode 15.
func isPrintable(character rune) bool {
	if character < utf8.RuneSelf {
		return character >= ' ' && character <= '~'
	}
	boundCount, _ := slices.BinarySearch(printableBounds, character+1)
	return boundCount%2 == 1
}

// A stableString is formatted like a string, except that %q escapes by isPrintable.
type stableString string

func (s stableString) Format(state fmt.State, verb rune) {
	text := string(s)
	if precision, hasPrecision := state.Precision(); hasPrecision {
		text = fmt.Sprintf("%.*s", precision, text)
	}
	if verb == 'q' {
		text = QuoteText(text)
	}
	fmt.Fprint(state, text)
}

// QuoteText is strconv.Quote for Unicode 15.
func QuoteText(text string) string {
	quoted := []byte{'"'}
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if size > 1 && isPrintable(character) {
			quoted = append(quoted, text[:size]...)
		} else {
			escaped := strconv.AppendQuoteToASCII(make([]byte, 0, 16), text[:size])
			quoted = append(quoted, escaped[1:len(escaped)-1]...)
		}
		text = text[size:]
	}
	return string(append(quoted, '"'))
}

// scanDecimal accepts a number up to 255 without a sign or leading zeros.
func scanDecimal(text string) (value uint8, isValid bool) {
	number, err := strconv.ParseUint(text, 10, 8)
	return uint8(number), err == nil && (text == "0" || text[0] != '0')
}

// ScanIPv4 accepts four decimal numbers with dots between them.
func ScanIPv4(text string) (address netip.Addr, isValid bool) {
	var octets [4]byte
	for index := range octets {
		field, rest, hasDot := strings.Cut(text, ".")
		octets[index], isValid = scanDecimal(field)
		if !isValid || hasDot != (index < len(octets)-1) {
			return netip.Addr{}, false
		}
		text = rest
	}
	return netip.AddrFrom4(octets), true
}

func scanIPv4Prefix(text string) (prefix netip.Prefix, isValid bool) {
	addressText, lengthText, _ := strings.Cut(text, "/")
	address, isAddress := ScanIPv4(addressText)
	length, isLength := scanDecimal(lengthText)
	return netip.PrefixFrom(address, int(length)), isAddress && isLength && length <= 32
}

var (
	macSyntax = regexp.MustCompile(strings.ReplaceAll(`^(XX(:XX){5}|XX(-XX){5}|X{4}(\.X{4}){2}|X{12})$`, "X", "[0-9A-Fa-f]"))

	macSeparatorRemover = strings.NewReplacer(":", "", "-", "", ".", "")
)

// ScanMAC accepts 12 hexadecimal digits, in pairs with colons or hyphens, in groups of four with dots, or without separators.
func ScanMAC(text string) (mac [6]byte, isValid bool) {
	if !macSyntax.MatchString(text) {
		return mac, false
	}
	_, err := hex.Decode(mac[:], []byte(macSeparatorRemover.Replace(text)))
	return mac, err == nil
}

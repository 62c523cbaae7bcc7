package syntax

import (
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/rangetable"
)

// A later Go release differs from this one as if its tables had more characters.

func TestPrintableCharactersAreThoseOfUnicode15(t *testing.T) {
	assigned := rangetable.Assigned("15.0.0")
	for character := range rune(unicode.MaxRune + 2) {
		if expected := unicode.IsPrint(character) && unicode.Is(assigned, character); isPrintable(character) != expected {
			t.Fatalf("isPrintable(%U) = %t", character, !expected)
		}
	}
}

// Logs of feature level 1 were first applied with the standard library of Go 1.26.
func FuzzTextFunctionsEqualGo126(f *testing.F) {
	if !strings.HasPrefix(runtime.Version(), "go1.26") {
		f.Skip("the reference is the standard library of Go 1.26")
	}
	for _, text := range []string{
		"10.0.0.1", "10.0.0.01", "1.2.3", "1.2.3.4.", "256.0.0.1", "+1.2.3.4", "::ffff:1.2.3.4", "10.0.0.0/8", "10.0.0.0/08", "0.0.0.0/33",
		"1.2.3.4:06081", "[1.2.3.4]:1", "1.2.3.4:", "02:00:00:00:00:0a", "02-00-00-00-00-0A", "0200.0000.000a", "02000000000a",
		"02:00-00:00:00:0a", "a\"\\\n\x7f\xff\u00a0\u00e9\ufffd\U0001FAE9", strings.Repeat("\u00e9", 20),
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		require.Equal(t, fmt.Sprintf("%q %.16[1]q %[1]s", text), fmt.Sprintf("%q %.16[1]q %[1]s", stableString(text)))
		requireEqualResults := func(expected any, isExpectedValid bool, actual any, isValid bool) {
			require.Equal(t, isExpectedValid, isValid)
			if isValid {
				require.Equal(t, expected, actual)
			}
		}
		expectedAddress, err := netip.ParseAddr(text)
		address, isValid := ScanIPv4(text)
		requireEqualResults(expectedAddress, err == nil && expectedAddress.Is4(), address, isValid)
		expectedPrefix, err := netip.ParsePrefix(text)
		prefix, isValid := scanIPv4Prefix(text)
		requireEqualResults(expectedPrefix, err == nil && expectedPrefix.Addr().Is4(), prefix, isValid)
		expectedMAC, err := net.ParseMAC(text)
		mac, isValid := ScanMAC(text)
		requireEqualResults([]byte(expectedMAC), err == nil && len(expectedMAC) == len(mac), mac[:], isValid)
		if strings.Contains(text, ":") {
			expected, err := netip.ParseAddrPort(text)
			isUnicast := expected.Addr().Is4() && !expected.Addr().IsUnspecified() && !expected.Addr().IsMulticast()
			endpoint, rejection := ParseTunnelAddress(text)
			requireEqualResults(expected, err == nil && isUnicast && expected.Port() != 0, endpoint, rejection == nil)
		}
	})
}

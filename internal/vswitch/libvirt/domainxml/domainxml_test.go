package domainxml

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

var (
	firstPort  = Port{Tenant: "acme", Name: "web", ID: 0x1f, MAC: "06:00:00:00:00:1f"}
	secondPort = Port{Tenant: "acme", Name: "admin", ID: 0x20, MAC: "06:00:00:00:00:20"}
)

func TestFormatElements(t *testing.T) {
	actual, err := Guest{Ports: []Port{firstPort}, Hostname: "web-1"}.FormatElements()
	require.NoError(t, err)
	require.Equal(t, `<metadata>
  <fabric:guest xmlns:fabric="urn:fabric:guest:1">
    <fabric:port tenant="acme" name="web" id="31"/>
    <fabric:hostname>web-1</fabric:hostname>
  </fabric:guest>
</metadata>
<sysinfo type="smbios">
  <system>
    <entry name="product">OpenStack Nova</entry>
  </system>
</sysinfo>
<os>
  <smbios mode="sysinfo"/>
</os>
<devices>
  <interface type="direct">
    <source dev="fp1f" mode="private"/>
    <model type="virtio"/>
    <mac address="06:00:00:00:00:1f"/>
  </interface>
</devices>
`, actual)
}

func TestMergeReplacesItsOwnElementsAndKeepsTheOthers(t *testing.T) {
	const base = `<domain type="kvm"><!-- note --><name>vm</name><metadata><app:owner xmlns:app="urn:app">me</app:owner></metadata>
		<os><type>hvm</type></os><devices><interface type="network"><source network="default"/></interface></devices></domain>`
	first, err := Guest{Ports: []Port{firstPort, secondPort}, Hostname: "old"}.MergeInto([]byte(base))
	require.NoError(t, err)
	replacement := Guest{Ports: []Port{firstPort}, Hostname: "new"}
	actual, err := replacement.MergeInto([]byte(strings.Replace(first, `<model type="virtio"/>`, `<model type="e1000"/>`, 1)))
	require.NoError(t, err)
	for text, expectedCount := range map[string]int{
		"<!-- note -->": 1, "urn:app": 1, `network="default"`: 1, "<os>": 1, "fp1f": 1, "e1000": 1, "fp20": 0, ">old<": 0, ">new<": 1, productName: 1,
	} {
		require.Equal(t, expectedCount, strings.Count(actual, text), "%s in %s", text, actual)
	}
	for _, invalid := range []string{"", "<network/>", "<domain>", "tenant: acme"} {
		_, err := replacement.MergeInto([]byte(invalid))
		require.Error(t, err, invalid)
	}
}

func parseGuest(content string) (Domain, error) {
	return Parse(strings.NewReader(`<domain><name>vm</name><metadata><guest xmlns="` + Namespace + `">` + content +
		`</guest></metadata><devices><interface><source dev="fp1f"/></interface></devices></domain>`))
}

const validPort = `<port tenant="acme" name="web" id="31"/>`

func TestParseAcceptsTypedLayout(t *testing.T) {
	const key = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
	domain, err := parseGuest(validPort + "<ssh-key>\n  " + key + " one\n  " + key + " two\n</ssh-key>" +
		"<user-data>\n    #cloud-config\n    a:\n      b: 1\n  </user-data>")
	require.NoError(t, err)
	require.Equal(t, []string{key + " one", key + " two"}, domain.PublicKeys)
	require.Equal(t, "#cloud-config\na:\n  b: 1\n", string(domain.UserData))
}

func TestParseNamesTheMistake(t *testing.T) {
	for content, expected := range map[string]string{
		validPort + "<ssh-key>ssh-ed25519 AAAA</ssh-key>":        "<ssh-key>",
		validPort + "<userdata/>":                                "<userdata>",
		validPort + "<user-data>a<b/></user-data>":               "<b>",
		validPort + `<user-data encoding="hex">00</user-data>`:   `"hex"`,
		validPort + `<user-data encoding="base64">!</user-data>`: "base64",
		`<hostname>web</hostname>`:                               "no <port>",
		`<port name="web" id="31"/>`:                             `tenant=""`,
		`<port tenant="acme" name="web" id="32"/>`:               "fp20",
	} {
		domain, err := parseGuest(content)
		require.ErrorContains(t, err, expected)
		require.Equal(t, Domain{Name: "vm"}, domain)
	}
}

func FuzzUserDataRoundTrip(f *testing.F) {
	for _, seed := range []string{"#cloud-config\na: '<&>]]>'\n", "#!/bin/sh\r\n", "\n  indented", " ", "\x1f\x8b\x00\xff", "é\u0085\n\n\t"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, userData []byte) {
		text, err := Guest{Ports: []Port{firstPort}, UserData: userData}.MergeInto([]byte("<domain/>"))
		require.NoError(t, err)
		domain, err := Parse(strings.NewReader(text))
		require.NoError(t, err)
		require.Equal(t, string(userData), string(domain.UserData))
		_, _ = parseGuest(string(userData)) // It must not panic.
	})
}

// libvirt shows a domain's metadata to every local user.
func TestKnownBugUserDataIsInTheDomainsXML(t *testing.T) {
	const userData = "password: secret"
	text, err := Guest{Ports: []Port{firstPort}, UserData: []byte(userData)}.FormatElements()
	require.NoError(t, err)
	testutil.ExpectKnownBug(t, "local-user-reads-user-data", !strings.Contains(text, userData))
}

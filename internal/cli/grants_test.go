package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/libvirt/domainxml"
)

func newGuestFixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	f.requireSuccess("host create hypervisor --tunnel-address 192.0.2.77")
	f.requireSuccess("tenant create shop --network main=10.0.0.0/24")
	f.requireSuccess("port create web -t shop --network main --host hypervisor")
	return f
}

func TestGrantAndDrain(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := newGuestFixture(t)
		f.requireSuccess("port grant web -t shop --hosts hypervisor")
		require.Contains(t, f.requireSuccess("port get web -t shop -o json"), "granted_hosts")
		f.requireSuccess("port grant web -t shop --hosts=")
		require.NotContains(t, f.requireSuccess("port get web -t shop -o json"), "granted_hosts")

		require.Regexp(t, `(?s)remaining ports: 1.*shop +web`, f.requireSuccess("host drain hypervisor"))
		require.Contains(t, f.requireSuccess("host list --draining"), "hypervisor")
		f.requireFailure("still has 1 ports", "host drain hypervisor --wait=1m")
		f.requireSuccess("port unbind web -t shop")
		require.Contains(t, f.requireSuccess("host drain hypervisor --wait"), "remaining ports: 0")
		f.requireFailure("draining", "port move web hypervisor -t shop")
		f.requireSuccess("host undrain hypervisor")
		require.NotContains(t, f.requireSuccess("host list --draining"), "hypervisor")
	})
}

func TestPortXMLReadsFilesAsEditorsSaveThem(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f, directory := newGuestFixture(t), t.TempDir()
		writeFile := func(name, content string) string {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
			return filepath.Join(directory, name)
		}
		const key = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA alice"
		output := f.requireSuccess("port xml web -t shop --domain - --ssh-keys "+writeFile("keys", "\ufeff# comment\r\n"+key+"\r\n")+
			" --user-data "+writeFile("data", "\ufeff#cloud-config\r\na: '<&>'\r\n"), "\ufeff<domain><name>vm</name></domain>")
		domain, err := domainxml.Parse(strings.NewReader(output))
		require.NoError(t, err)
		require.Equal(t, "shop/web", domain.Ports[0].String())
		require.Equal(t, []string{key}, domain.PublicKeys)
		require.Equal(t, "#cloud-config\na: '<&>'\n", string(domain.UserData))

		f.requireFailure("private key", "port xml web -t shop --ssh-keys "+writeFile("id", "-----BEGIN OPENSSH PRIVATE KEY-----\n"))
		f.requireFailure("has no key", "port xml web -t shop --ssh-keys "+writeFile("empty", ""))
		f.requireFailure("first line", "port xml web -t shop --user-data "+writeFile("marked", "---\n#cloud-config\n"))
		f.requireFailure("65536 bytes", "port xml web -t shop --user-data "+writeFile("large", strings.Repeat("#", 65537)))
		f.requireFailure("<domain>", "port xml web -t shop --domain -", "<network/>")
		f.requireFailure("absent", "port xml web,absent -t shop")
	})
}

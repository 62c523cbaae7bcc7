package deployment_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster/testbed"
)

var guestImage = flag.String("guest-image", "", "output `directory` of scripts/build-guest-image")

// TestCloudGuestOnLibvirt is the test of `make test-libvirt`.
func TestCloudGuestOnLibvirt(t *testing.T) {
	if *guestImage == "" {
		t.Skip("run make test-libvirt")
	}
	require.NoError(t, testbed.CheckRequirements("libvirtd", "virsh", "qemu-system-x86_64", "qemu-img"))
	s := followCloudGuests(t, buildPackage(t, "1.0.0"), "qemu")

	// The commands of libvirt.md that only the real libvirt can check.
	id := strings.TrimSpace(s.runScript("workstation", "fabricctl port get web -o json | jq .id"))
	const readHostname = "jq -r .hostname /var/lib/fabric-switch/guests/*.json"
	require.Contains(t, s.runScript("host-2", `virsh metadata web urn:fabric:guest:1 --config --key fabric --set \
		'<guest><port tenant="shop" name="web" id="`+id+`"/><hostname>typed</hostname></guest>'
		virsh start web; `+readHostname), "typed")
	s.runScript("host-2", `virsh managedsave web; test -z "$(ls /var/lib/fabric-switch/guests)"`)
	s.expectBinding("host-2")
	require.Contains(t, s.runScript("host-2", "virsh start web; "+readHostname), "typed")
	require.Contains(t, s.runScript("host-2", `virsh destroy web; scp workstation:portal-token .
		virsh dumpxml --inactive --security-info web | fabricctl port xml web --token-file portal-token --tenant shop --domain - --hostname merged |
			virsh define /dev/stdin
		virsh start web; `+readHostname+`; virsh destroy web`), "merged")
	s.expectBinding("")
	s.runScript("host-2", "virsh start web; virsh migrate --live --p2p web qemu+ssh://host-1/system")
	s.expectBinding("host-1")
	s.runScript("host-1", "virsh destroy web")
	s.runScript("workstation", "fabricctl port grant web --hosts host-1")
	require.Contains(t, s.runScript("host-2", "! virsh start web"), `not granted to host "host-2"`)
}

// followCloudGuests takes the name of a file in testdata as its hypervisor.
func followCloudGuests(t *testing.T, packagePath, hypervisor string) *site {
	s := newSite(t, map[string]string{
		"controller-1": "192.0.2.1", "controller-2": "192.0.2.2", "controller-3": "192.0.2.3", "controller-4": "192.0.2.4",
		"host-1": "192.0.2.11", "host-2": "192.0.2.12", "workstation": "192.0.2.100",
	})
	if hypervisor == "qemu" {
		s.scriptTimeout = 10 * time.Minute
	}
	s.copyPackage(packagePath)
	sections := s.readSections("operations.md")
	for _, heading := range []string{"Install", "Create the cluster", "Enroll hosts"} {
		s.followSection(sections[heading])
	}
	s.runScript("workstation", "dnsmasq --conf-file=/dev/null --no-resolv --no-hosts --user=root --pid-file= --host-record=www.example.org,198.51.100.80")
	for _, name := range []string{"host-1", "host-2"} {
		require.NoError(t, os.WriteFile(filepath.Join(s.directory, name, "init.pid"), []byte(strconv.Itoa(s.machines[name].initPID)), 0o600))
		s.runScript(name, fmt.Sprintf("export HYPERVISOR=%s GUEST_IMAGE=%s", hypervisor, *guestImage))
		s.runScript(name, "prepare_hypervisor")
	}
	s.followPage("cloud-guests.md", map[string]func(string){
		"Create and grant a port": func(string) { s.expectBinding("") },
		"Define the domain":       func(string) { s.expectBinding("host-1") },
		"Log in": func(output string) {
			require.Regexp(t, `(?s)web-1\nhello from user data\n+10\.0\.0\.20 +bastion.*198\.51\.100\.80 +www\.example\.org`, output)
			if hypervisor == "qemu" {
				require.Contains(t, s.runScript("host-2", "$LOGIN cloud-init status --wait --long"), "DataSourceOpenStack")
				require.NotContains(t, s.runScript("host-2", "$LOGIN cat /var/log/cloud-init.log"), "[WARNING]")
			}
			s.runScript("host-2", `$LOGIN 'while echo line; do sleep 0.1; done' >stream 2>stream.log &`)
			s.waitForGuestStream()
		},
		"Migrate there and back": func(string) {
			s.expectBinding("host-1")
			s.expectHistory("host/host-1 port_move", "host/host-1 migration_offer", "host/host-2 migration_begin", "host/host-1 migration_complete",
				"host/host-2 migration_offer", "host/host-1 migration_begin", "host/host-2 migration_complete")
			s.waitForGuestStream()
			s.runScript("host-2", `test -z "$(ls /var/lib/fabric-switch/guests)"`)
		},
		"Abort a migration": func(output string) {
			require.Contains(t, output, "aborted")
			s.expectBinding("host-1")
			s.waitForGuestStream()
			s.runScript("host-1", `echo 'ARGUMENTS=--unknown' >/etc/default/fabric-libvirt
				systemctl restart libvirtd
				echo 'ARGUMENTS=' >/etc/default/fabric-libvirt`)
			s.waitForGuestStream()
		},
		"Start without a controller": func(output string) {
			require.Regexp(t, `(?s)web-1\n10\.0\.0\.20 +bastion.*hello from user data`, output)
			s.expectBinding("host-1")
		},
		"Drain a host": func(output string) {
			require.Regexp(t, `(?s)remaining ports: 1.*remaining ports: 0`, output)
			s.expectBinding("host-2")
			require.Contains(t, s.runScript("host-2", "$LOGIN curl --silent --fail http://169.254.169.254/openstack/latest/user_data"), "hello from user data")
		},
		"Stop the guest": func(string) { s.expectBinding("") },
	})
	return s
}

// expectBinding waits until the port is on at most one host, and has no offer.
func (s *site) expectBinding(host string) {
	s.Helper()
	s.waitForScript("workstation", fmt.Sprintf(
		`fabricctl port get web -o json | jq -e '(.host // "") == %q and .migration_host == null and .migration_offered == null'`, host))
}

// expectHistory compares the hosts' operations, without their withdrawals, whose number depends on timing.
func (s *site) expectHistory(expected ...string) {
	s.Helper()
	output := s.runScript("workstation", `fabricctl history -o json | jq --slurp '[.[] | (.items[]? // .)] | sort_by(.version) |
		map(select(.actor | startswith("host/")) | "\(.actor) \(.operations[0].type)" | select(endswith("withdraw") | not)) | join(",")' -j`)
	require.Equal(s, expected, strings.Split(output, ","))
}

// waitForGuestStream requires that the original SSH connection delivers more lines.
func (s *site) waitForGuestStream() {
	s.Helper()
	s.runScript("host-2", `expected=$(($(wc -l <stream) + 3)); until (($(wc -l <stream) >= expected)); do sleep 0.1; done`)
}

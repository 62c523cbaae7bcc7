// Package deployment_test runs the commands of the manual, with the package
// that `make dist` builds, on machines that consist of namespaces.
package deployment_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
)

var (
	commandBlockPattern = regexp.MustCompile("(?s)```sh\n# On ([^\n]*)\n(.*?)```")
	machineSeparator    = regexp.MustCompile(", then |, | and ")
)

// TestRequirements lets `make test` say why the other test is skipped.
func TestRequirements(t *testing.T) {
	err := testbed.CheckRequirements("make", "dpkg-deb", "curl", "jq", "ping", "iperf3", "ss", "bird", "sysctl", "dropbear", "ssh", "dnsmasq", "udhcpc")
	if err == nil {
		err = newIsolatedCommand("mount -t proc proc /proc; mount -t tmpfs tmpfs /mnt; ip link add type bridge").Run()
	}
	if err != nil {
		t.Skipf("SKIPPED the deployment tests, which create namespaces: %v", err)
	}
}

func buildPackage(t *testing.T, version string) (packagePath string) {
	directory := t.TempDir()
	command := exec.Command("make", "--directory", testutil.GetModuleRoot(t), "dist", "VERSION="+version, "DIST_DIRECTORY="+directory)
	command.Env = append(os.Environ(), "DPKG_DEB_COMPRESSOR_LEVEL=0")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)

	prefix := filepath.Join(directory, "fabric_"+version+"_"+runtime.GOARCH)
	output, err = exec.Command("tar", "--list", "--file", prefix+".tar.gz").Output()
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"fabric-controller", "fabric-lab", "fabric-switch", "fabricctl"}, strings.Fields(string(output)))
	output, err = exec.Command("dpkg-deb", "--contents", prefix+".deb").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "/basic.target.wants/fabric-switch-tunnel.service -> ../fabric-switch-tunnel.service",
		"the tunnel port must be held from every boot")
	return prefix + ".deb"
}

func (s *site) splitPage(name string) []string {
	page, err := os.ReadFile(filepath.Join(testutil.GetModuleRoot(s), "docs", name))
	require.NoError(s, err)
	return strings.Split(string(page), "\n## ")
}

// readSections returns the sections of a page by heading.
func (s *site) readSections(name string) map[string]string {
	sections := make(map[string]string)
	for _, section := range s.splitPage(name) {
		heading, _, _ := strings.Cut(section, "\n")
		sections[heading] = section
	}
	return sections
}

// followSection runs the command blocks of a section in order.
func (s *site) followSection(section string) (heading, output string) {
	heading, _, _ = strings.Cut(section, "\n")
	for _, block := range commandBlockPattern.FindAllStringSubmatch(section, -1) {
		for _, machineName := range machineSeparator.Split(block[1], -1) {
			output += s.runScript(machineName, block[2])
		}
	}
	s.Logf("%s\n%s", heading, output)
	return heading, output
}

// followPage runs the command blocks of a page in order. After a section it calls the hook with that heading.
func (s *site) followPage(name string, hooks map[string]func(output string)) {
	for _, section := range s.splitPage(name) {
		heading, output := s.followSection(section)
		if hook := hooks[heading]; hook != nil {
			hook(output)
			delete(hooks, heading)
		}
	}
	require.Empty(s, hooks, "%s lacks these sections", name)
}

func TestManual(t *testing.T) {
	TestRequirements(t)
	packagePath := buildPackage(t, "1.0.0")
	t.Run("tutorial", func(t *testing.T) { followTutorial(t, packagePath) })
	t.Run("gateways", func(t *testing.T) { followGateways(t, packagePath) })
	t.Run("cloud guests", func(t *testing.T) { followCloudGuests(t, packagePath, "namespaces") })
	t.Run("operations", func(t *testing.T) { followOperations(t, packagePath, buildPackage(t, "1.0.1")) })
}

func followTutorial(t *testing.T, packagePath string) {
	s := newSite(t, map[string]string{"host-1": "192.0.2.11"})
	s.copyPackage(packagePath)
	s.followPage("tutorial.md", map[string]func(string){
		"Allow traffic": func(output string) { require.Regexp(t, `(?s)blocked.*ingress_denied.*bytes from 10\.0\.0\.20`, output) },
		"Revoke it": func(output string) {
			require.Contains(t, output, "blocked")
			// One port outlasts the switch, and one TAP device belongs to another program.
			s.runScript("host-1", `ip tuntap add fpf00 mode tap
				echo '{tenant: other, networks: [{name: a, cidr: 10.0.0.0/24}], ports: [{name: a, network: a, host: host-1}]}' >other.yaml
				FABRIC_TENANT=other fabricctl apply -f other.yaml --wait`)
			s.waitForScript("host-1", `test "$(ip link show | grep -c 'alias fabric-switch')" = 3`)
		},
		"Clean up": func(string) {
			require.Equal(t, "fpf00\n", s.runScript("host-1", `ip -brief link show | grep -o '^fp\w*'`))
		},
	})
}

func followOperations(t *testing.T, packagePath, upgradePath string) {
	s := newSite(t, map[string]string{
		"controller-1": "192.0.2.1", "controller-2": "192.0.2.2", "controller-3": "192.0.2.3", "controller-4": "192.0.2.4",
		"host-1": "192.0.2.11", "host-2": "192.0.2.12", "workstation": "192.0.2.100",
	})
	s.copyPackage(packagePath)
	const pingGuest, expectBlockedPing = "ip netns exec probe ping -c 1 -W 1 10.0.0.12", "! ip netns exec probe ping -c 1 -W 0.3 10.0.0.12"
	s.followPage("operations.md", map[string]func(string){
		"Create the cluster": func(string) { s.waitForVoters("1.0.0", "controller-1 controller-2 controller-3") },
		"Verify traffic": func(string) {
			s.startLoad()
			s.runScript("controller-3", `kill -KILL "$(</run/fabric-controller.pid)"`)
		},
		"Replace a replica": func(string) {
			s.waitForVoters("1.0.0", "controller-1 controller-2 controller-4")
			s.waitForScript("host-1", "grep 192.0.2.4: /var/lib/fabric-switch/state/addresses.json")
			s.copyPackage(upgradePath)
		},
		"Upgrade": func(string) {
			s.waitForVoters("1.0.1", "controller-1 controller-2 controller-4")
			s.waitForScript("workstation", `fabricctl host list -o json | jq -e '[.items[].software_version] == ["1.0.1", "1.0.1"]'`)
			s.waitForStreamProgress()
			s.stopChanges()
		},
		"Back up": func(string) {
			s.runScript("workstation",
				"fabricctl rule put after-backup -t probe --network main --direction ingress --priority 200 --action deny --protocol icmp --wait")
		},
		"Restore": func(string) {
			s.waitForVoters("1.0.1", "controller-1 controller-2 controller-4")
			s.waitForScript("workstation", "fabricctl snapshot restore-status | grep '^- rule .*after-backup'")
			s.runScript("host-1", expectBlockedPing)
		},
		"Release a restore": func(string) { s.waitForScript("host-1", pingGuest) },
		"Enroll a host again": func(string) {
			s.waitForScript("host-1", pingGuest)
			s.waitForScript("host-2", "curl --silent --fail http://127.0.0.1:7447/readyz")
			s.runScript("host-2", `grep 'switch started' ../fabric-switch.log | tail -1 | jq -e '.stored_version > 0'`)
			s.waitForStreamProgress()
		},
		"Retire a host": func(string) {
			s.runScript("workstation", `fabricctl host list -o json | jq -e '[.items[].name] == ["host-1"]'`)
		},
	})
}

func (s *site) waitForVoters(softwareVersion, names string) {
	s.Helper()
	s.waitForScript("workstation", fmt.Sprintf(
		`fabricctl replica list -o json | jq -e '[.items[] | select(.voter and .software_version == %q) | .name] | sort | join(" ") == %q'`,
		softwareVersion, names))
}

// startLoad starts one long TCP connection between the guests, and a loop of
// policy changes that stops at the first one that fails or is not enforced.
func (s *site) startLoad() {
	s.runScript("host-2", "ip netns exec probe iperf3 --server --interval 0 --rcv-timeout 3600000 >load.log 2>&1 &")
	s.waitForScript("host-2", "ip netns exec probe ss --tcp --listening --numeric | grep :5201")
	s.runScript("host-1", "ip netns exec probe iperf3 --client 10.0.0.12 --time 0 --bitrate 10M --interval 0 >load.log 2>&1 &")
	s.waitForStreamProgress()
	s.runScript("workstation", `{
		count=0
		until [[ -e stop-changes && $count -gt 0 ]]; do
			fabricctl tenant create "load-$count"
			fabricctl rule put load -t probe --network main --direction egress --priority $((count++ % 1000 + 1)) --action allow --wait
		done
		echo $count >change-count
	} >load.log 2>&1 &`)
}

// stopChanges requires that every change succeeded and is still present.
func (s *site) stopChanges() {
	s.waitForScript("workstation", "touch stop-changes; test -s change-count")
	s.runScript("workstation", `test "$(fabricctl tenant list | grep -c ^load-)" = "$(<change-count)"`)
}

// waitForStreamProgress requires that the original connection delivers another 100 kB.
func (s *site) waitForStreamProgress() {
	s.runScript("host-2", `
		count_bytes() { ip netns exec probe ss --tcp --info --numeric | grep -oP 'bytes_received:\K\d+' | jq --slurp 'add // 0'; }
		expected=$(($(count_bytes) + 100000))
		until (($(count_bytes) >= expected)); do sleep 0.1; done`)
}

package deployment_test

import (
	"fmt"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// useSystemPaths lets a machine write the files of BIRD and sysctl, and shows it the package's /usr/share.
const useSystemPaths = `
mount -t tmpfs tmpfs /etc/bird
mount -t tmpfs tmpfs /etc/sysctl.d
mkdir /run/bird
mount -t overlay overlay -o "lowerdir=$machine_root/unpacked/usr/share:/usr/share" /usr/share`

// addLink connects the device "uplink" of the machine name to the device peerDevice of another.
func (s *site) addLink(name, address, peerName, peerDevice string) {
	output, err := exec.Command("nsenter", "--net", "--target", strconv.Itoa(s.machines[peerName].initPID), "ip", "link", "add", "name", peerDevice,
		"up", "type", "veth", "peer", "name", "uplink", "netns", strconv.Itoa(s.machines[name].initPID)).CombinedOutput()
	require.NoError(s, err, "%s", output)
	s.runScript(name, fmt.Sprintf(`export UPLINK_ADDRESS=%s; ip address add "$UPLINK_ADDRESS/24" dev uplink; ip link set uplink up`, address))
}

func followGateways(t *testing.T, packagePath string) {
	s := newSite(t, map[string]string{
		"controller-1": "192.0.2.1", "controller-2": "192.0.2.2", "controller-3": "192.0.2.3", "host-1": "192.0.2.11", "host-2": "192.0.2.12",
		"gateway-1": "192.0.2.21", "gateway-2": "192.0.2.22", "gateway-3": "192.0.2.23", "workstation": "192.0.2.100",
	})
	for _, name := range []string{"controller-4", "router", "outside"} {
		s.startMachine(name, "")
	}
	s.copyPackage(packagePath)
	s.addLink("outside", "198.18.0.2", "router", "outside")
	s.runScript("outside", "ip route add default via 198.18.0.1")
	s.runScript("router", `dpkg --install fabric.deb; ip address add 198.18.0.1/24 dev outside
		ip link add name gateways up type bridge; ip address add 198.51.100.1/24 dev gateways`+useSystemPaths)
	sections := s.readSections("operations.md")
	for _, heading := range []string{"Install", "Create the cluster", "Enroll hosts", "Verify traffic"} {
		s.followSection(sections[heading])
	}
	for number := 1; number <= 3; number++ {
		name := fmt.Sprint("gateway-", number)
		s.addLink(name, fmt.Sprint("198.51.100.2", number), "router", name)
		s.runScript("router", "ip link set "+name+" master gateways")
		s.runScript(name, commandBlockPattern.FindStringSubmatch(sections["Install"])[2]+useSystemPaths)
		s.runScript(name, commandBlockPattern.FindAllStringSubmatch(sections["Enroll hosts"], -1)[1][2])
	}
	s.followPage("gateways.md", map[string]func(string){
		"Verify traffic": func(output string) {
			require.Regexp(t, `(?s)bytes from 198\.18\.0\.2.*bytes from 198\.18\.0\.2.*bytes from 203\.0\.113\.10`, output)
		},
		"Failures": func(string) {
			s.runScript("workstation", "fabricctl host update gateway-1 --gateway=false --wait")
			s.runScript("gateway-2", "systemctl stop fabric-switch")
			s.waitForScript("router", "ip route show 203.0.113.0/24 | grep '^203.0.113.0/24 via 198.51.100.23 '")
			s.waitForScript("outside", "ping -c 1 -W 1 203.0.113.10")
		},
	})
}

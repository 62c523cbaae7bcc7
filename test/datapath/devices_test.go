package datapath_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/testutil"
)

const manyPortCount = 40

// createManyPorts binds ports to the second host with `fabricctl apply --wait`.
func (f *fixture) createManyPorts() {
	policy := "format_version: 1\ntenant: many\nnetworks: [{name: main, cidr: 10.0.0.0/24}]\nports:\n"
	for index := range manyPortCount {
		policy += fmt.Sprintf("  - {name: port-%d, network: main, host: %s}\n", index, f.Hosts[1].Name)
	}
	path := filepath.Join(f.Directory, "many.yaml")
	require.NoError(f.t, os.WriteFile(path, []byte(policy), 0o600))
	f.runOnHost(0, "FABRIC_URLS=https://192.0.2.1:7443 FABRIC_CA_FILE=%[1]s/ca.pem FABRIC_TOKEN=$(cat %[1]s/admin-token) %s/fabricctl apply -f %s --wait",
		filepath.Join(f.Directory, "controller"), f.config.ProgramDirectory, path)
}

func (f *fixture) countDevicesWithCarrier() int {
	return strings.Count(f.runOnHost(1, "ip -brief link show type tun"), "LOWER_UP")
}

func TestWaitEndsOnceTheDevicesExist(t *testing.T) {
	f := startFixture(t)
	f.createManyPorts()
	require.Equal(t, manyPortCount, f.countDevicesWithCarrier())
}

func TestManyDevicesStayAttachedDuringRestartWithoutSystemd(t *testing.T) {
	f := startFixture(t)
	f.createManyPorts()
	clientGuest, serverGuest := f.startGuestPair()
	f.allowService("red", "icmp", 0)
	getCarrierChanges := func() string {
		return f.runOnHost(1, "unshare --mount sh -c 'mount -t sysfs sysfs /sys; cat /sys/class/net/fp*/carrier_changes'")
	}
	stopSwitch := func() {
		require.NoError(t, errors.Join(f.Switches[1].Signal(unix.SIGTERM), f.Switches[1].Wait(t.Context())))
	}
	expected := getCarrierChanges()
	stopSwitch()
	require.NoError(t, f.StartSwitch(1))
	clientGuest.runUntilSuccess("ping", "-c", "1", "-W", "1", serverGuest.IP)
	require.Equal(t, expected, getCarrierChanges())

	stopSwitch()
	testutil.WaitUntil(t, "no process holds a device", func() bool { return f.countDevicesWithCarrier() == 0 })
}

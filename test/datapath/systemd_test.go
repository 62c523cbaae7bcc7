package datapath_test

import (
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/testutil"
)

// A serviceManager runs the first host's switch with the part of systemd's protocol that the unit uses.
type serviceManager struct {
	*fixture
	socket  *net.UnixConn
	stored  map[string]*os.File
	command *exec.Cmd
}

// newServiceManager kills the switch that the fixture started.
func newServiceManager(f *fixture) *serviceManager {
	require.NoError(f.t, f.Switches[0].Kill())
	m := &serviceManager{fixture: f, stored: make(map[string]*os.File)}
	require.NoError(f.t, f.Hosts[0].Call(func() (err error) {
		m.socket, err = net.ListenUnixgram("unixgram", &net.UnixAddr{Name: "@notify"})
		return err
	}))
	f.t.Cleanup(func() {
		m.killSwitch()
		m.socket.Close()
		for _, file := range m.stored {
			file.Close()
		}
	})
	return m
}

// startSwitch returns once the switch has reported readiness.
func (m *serviceManager) startSwitch(arguments ...string) {
	m.launchSwitch(arguments...)
	m.waitForReadyState()
}

func (m *serviceManager) launchSwitch(arguments ...string) {
	host, names := m.Hosts[0], slices.Collect(maps.Keys(m.stored))
	prefix := filepath.Join(m.Directory, host.Name)
	command := exec.Command("sh", "-c", `LISTEN_PID=$$ exec "$@"`, "sh", "nsenter", "--net="+host.GetPath(),
		filepath.Join(m.config.ProgramDirectory, "fabric-switch"), "run", "--tap",
		"--credentials-directory", prefix+"-credentials", "--state-directory", prefix+"-state", "--connection-file", prefix+"-connections")
	command.Args = append(command.Args, arguments...)
	command.Env = append(os.Environ(),
		"NOTIFY_SOCKET=@notify", fmt.Sprint("LISTEN_FDS=", len(names)), "LISTEN_FDNAMES="+strings.Join(names, ":"))
	for _, name := range names {
		command.ExtraFiles = append(command.ExtraFiles, m.stored[name])
	}
	command.Stderr = m.t.Output()
	require.NoError(m.t, command.Start())
	m.command = command
}

func (m *serviceManager) waitForReadyState() {
	for m.handleNotification() != "READY=1" {
	}
}

func (m *serviceManager) killSwitch() {
	if m.command != nil {
		require.NoError(m.t, m.command.Process.Signal(syscall.SIGKILL))
		require.ErrorContains(m.t, m.command.Wait(), "killed")
	}
}

// handleNotification waits for a notification, and returns its first line.
func (m *serviceManager) handleNotification() (state string) {
	require.NoError(m.t, m.socket.SetReadDeadline(time.Now().Add(testutil.Timeout)))
	buffer, control := make([]byte, 256), make([]byte, 256)
	length, controlLength, _, _, err := m.socket.ReadMsgUnix(buffer, control)
	require.NoError(m.t, err)
	state, name, _ := strings.Cut(string(buffer[:length]), "\nFDNAME=")
	switch state {
	case "FDSTORE=1":
		messages, err := unix.ParseSocketControlMessage(control[:controlLength])
		require.NoError(m.t, err)
		descriptors, err := unix.ParseUnixRights(&messages[0])
		require.NoError(m.t, err)
		m.stored[name].Close()
		m.stored[name] = os.NewFile(uintptr(descriptors[0]), name)
	case "FDSTOREREMOVE=1":
		m.stored[name].Close()
		delete(m.stored, name)
	}
	return state
}

func TestSwitchIsReadyOnceItsDevicesExist(t *testing.T) {
	f := startFixture(t)
	g, _ := f.startGuestPair()
	manager := newServiceManager(f)
	// The host boots while no controller is reachable.
	require.NoError(t, f.Controller.Kill())
	f.runOnHost(0, "ip link delete fp%x", g.ID)
	manager.startSwitch()
	require.Contains(t, f.runOnHost(0, "ip link show fp%x", g.ID), "LOWER_UP")

	// A switch that knows no ports does not hold up the units after it.
	manager.killSwitch()
	require.NoError(t, os.RemoveAll(filepath.Join(f.Directory, f.Hosts[0].Name+"-state")))
	manager.startSwitch()
}

func TestRestartUnderSystemdKeepsTheCarrier(t *testing.T) {
	f := startFixture(t)
	g, _ := f.startGuestPair()
	getCarrierChanges := func() string {
		return f.runOnHost(0, `ip -json -statistics -statistics link show fp%x | grep -o '"carrier_changes":[0-9]*'`, g.ID)
	}
	manager := newServiceManager(f)
	manager.startSwitch()
	expected := getCarrierChanges()
	manager.killSwitch()
	manager.startSwitch()
	g.requirePing("10.0.0.1")
	require.Equal(t, expected, getCarrierChanges())

	// A descriptor whose device was deleted during the restart is replaced.
	manager.killSwitch()
	f.runOnHost(0, "ip link delete fp%x", g.ID)
	manager.startSwitch()
	g.attachToHost(f.Hosts[0])

	g.detachFromHost()
	f.movePort(g, "")
	require.Equal(t, "FDSTOREREMOVE=1", manager.handleNotification())
	require.Equal(t, []string{"tunnel"}, slices.Collect(maps.Keys(manager.stored)))
}

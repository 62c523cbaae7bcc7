package deployment_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// initScript is process 1 of a machine. It hides the directories that the
// manual writes to. It exits when its standard input closes, even if the test
// was killed, and the kernel then kills every process of the machine.
const initScript = `
mount -t proc proc /proc
echo "$1" >/proc/sys/kernel/hostname
mkdir -p "$1/root" "$1/var/lib"
mount --bind . /mnt
mount --bind "/mnt/$1/var/lib" /var/lib
mount -t tmpfs tmpfs /run
ip link set lo up
echo ready
cat
exit`

// A machine is a set of network, mount, process and host name namespaces.
type machine struct {
	address string
	initPID int
}

// A site is a set of machines on one bridge.
type site struct {
	*testing.T
	directory string
	machines  map[string]*machine

	scriptTimeout time.Duration
}

func newIsolatedCommand(script string, arguments ...string) *exec.Cmd {
	command := exec.Command("bash", append([]string{"-ec", script, "init"}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID | syscall.CLONE_NEWUTS,
		// With this flag, os/exec also stops mounts from propagating to the real machine.
		Unshareflags: syscall.CLONE_NEWNS,
	}
	return command
}

func newSite(t *testing.T, addresses map[string]string) *site {
	s := &site{T: t, directory: t.TempDir(), machines: map[string]*machine{}, scriptTimeout: 3 * testutil.Timeout}
	require.NoError(t, os.CopyFS(s.directory, os.DirFS("testdata")))
	t.Cleanup(s.printLogs)
	bridge := s.startMachine("bridge", "")
	s.runScript("bridge", "ip link add name underlay up type bridge")
	for name, address := range addresses {
		created := s.startMachine(name, address)
		// This command stays in the test's process namespace, where both ids are valid.
		output, err := exec.Command("nsenter", "--net", "--target", strconv.Itoa(bridge.initPID), "ip", "link", "add", "name", name,
			"master", "underlay", "up", "type", "veth", "peer", "name", "eth0", "netns", strconv.Itoa(created.initPID)).CombinedOutput()
		require.NoError(t, err, "%s", output)
		s.runScript(name, `ip address add "$ADDRESS/24" dev eth0; ip link set eth0 up`)
	}
	return s
}

func (s *site) startMachine(name, address string) *machine {
	command := newIsolatedCommand(initScript, name)
	command.Dir, command.Stderr = s.directory, os.Stderr
	input, err := command.StdinPipe()
	require.NoError(s, err)
	output, err := command.StdoutPipe()
	require.NoError(s, err)
	require.NoError(s, command.Start())
	s.Cleanup(func() {
		input.Close()
		require.NoError(s, command.Wait())
	})
	_, err = fmt.Fscanf(output, "ready\n")
	require.NoError(s, err)
	s.machines[name] = &machine{address: address, initPID: command.Process.Pid}
	return s.machines[name]
}

func (s *site) printLogs() {
	if !s.Failed() {
		return
	}
	for name := range s.machines {
		for _, log := range []string{
			"fabric-controller.log", "fabric-switch.log", "bird.log", "root/load.log",
			"fabric-libvirt.log", "libvirtd.log", "guest.log", "libvirt-log/console.log",
		} {
			if content, err := os.ReadFile(filepath.Join(s.directory, name, log)); err == nil {
				s.Logf("%s on %s:\n%s", log, name, content[max(0, len(content)-4000):])
			}
		}
	}
}

// copyPackage makes packagePath the file fabric.deb on every machine.
func (s *site) copyPackage(packagePath string) {
	for name := range s.machines {
		path := filepath.Join(s.directory, name, "root", "fabric.deb")
		require.NoError(s, os.RemoveAll(path))
		require.NoError(s, os.Link(packagePath, path))
	}
}

func (s *site) tryScript(name, script string) (output string, err error) {
	require.Contains(s, s.machines, name)
	target := s.machines[name]
	ctx, cancel := context.WithTimeout(s.Context(), s.scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "nsenter", "--net", "--mount", "--pid", "--uts", "--target", strconv.Itoa(target.initPID),
		"bash", "-ec", ". /mnt/commands.bash\n"+script)
	command.Env = []string{"PATH=/mnt/" + name + "/usr/bin:" + os.Getenv("PATH"), "HOME=/mnt/" + name + "/root", "ADDRESS=" + target.address}
	command.WaitDelay = time.Minute
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func (s *site) runScript(name, script string) (output string) {
	s.Helper()
	output, err := s.tryScript(name, script)
	require.NoError(s, err, "on %s:\n%s\noutput:\n%s", name, script, output)
	return output
}

func (s *site) waitForScript(name, script string) {
	s.Helper()
	testutil.WaitUntil(s, fmt.Sprintf("%q succeeds on %s", script, name), func() bool {
		_, err := s.tryScript(name, script)
		return err == nil
	})
}

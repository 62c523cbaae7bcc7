package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/lab/cluster/injection"
	"norvale.example/fabric/internal/lab/cluster/partition"
	"norvale.example/fabric/internal/lab/cluster/process"
)

const logTailSize = 3000

// A Node is a daemon that can be stopped and started again. The methods that change its state must
// not be called concurrently, and have no effect if the node runs on another shard.
type Node struct {
	Name, Directory, LogFile string
	// IsLocal is false if the node runs on another shard.
	IsLocal    bool
	ShardIndex int
	// Program, Arguments and Environment apply to the next Start. Environment overrides this
	// process's variables.
	Program                string
	Arguments, Environment []string

	launcher       *process.Launcher
	endpoints      []*partition.Endpoint
	fileSizeLimit  *unix.Rlimit
	inheritedFiles []*os.File
	starts         []processStart
	// child is nil unless the node is expected to run.
	child atomic.Pointer[process.Process]
}

// NewNode returns a stopped local node that is named after directory and logs there.
func NewNode(directory, program string, launcher *process.Launcher) *Node {
	return &Node{
		Name: filepath.Base(directory), Directory: directory, LogFile: filepath.Join(directory, "output.log"),
		IsLocal: true, Program: program, launcher: launcher,
	}
}

// Start starts the daemon unless it is running. It does not wait until the daemon is ready.
func (node *Node) Start() error {
	if !node.IsLocal || node.IsRunning() {
		return nil
	}
	node.recordStart()
	child, err := node.startProcess(node.Arguments)
	if err != nil {
		return err
	}
	node.child.Store(child)
	err = node.applyFileSizeLimit()
	for _, endpoint := range node.endpoints {
		endpoint.HandleStart()
	}
	return err
}

// Kill sends SIGKILL and waits for the exit.
func (node *Node) Kill() error {
	if child := node.child.Swap(nil); child != nil {
		return child.Kill()
	}
	return nil
}

// Terminate sends SIGTERM and waits for the exit. It returns an error unless the exit status is 0,
// and kills the daemon if ctx ends first.
func (node *Node) Terminate(ctx context.Context) error {
	if child := node.child.Swap(nil); child != nil {
		return errors.Join(child.Signal(unix.SIGTERM), child.Wait(ctx), child.Kill())
	}
	return nil
}

// Pause sends SIGSTOP and waits until all threads have stopped.
func (node *Node) Pause() error {
	if child := node.child.Load(); child != nil {
		return child.Stop()
	}
	return nil
}

// Resume sends SIGCONT.
func (node *Node) Resume() error {
	if child := node.child.Load(); child != nil {
		return child.Signal(unix.SIGCONT)
	}
	return nil
}

// IsRunning reports whether the daemon has a process on this machine, paused or not.
func (node *Node) IsRunning() bool { return node.GetPID() != 0 }

// GetPID returns 0 unless the daemon is running.
func (node *Node) GetPID() int {
	if child := node.child.Load(); child != nil && child.IsRunning() {
		return child.PID
	}
	return 0
}

// LimitFileSize makes every write at or beyond offset size of any file fail, also after a restart.
// math.MaxUint64 removes the limit.
func (node *Node) LimitFileSize(size uint64) error {
	node.fileSizeLimit = &unix.Rlimit{Cur: size, Max: math.MaxUint64}
	return node.applyFileSizeLimit()
}

// LimitDescriptors lowers the limit of open files of a running daemon to count. 0 restores the hard limit, as its runtime sets it.
func (node *Node) LimitDescriptors(count uint64) error {
	pid := node.GetPID()
	if pid == 0 {
		return nil
	}
	var limit unix.Rlimit
	err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &limit)
	if err == nil {
		limit.Cur = min(cmp.Or(count, limit.Max), limit.Max)
		err = unix.Prlimit(pid, unix.RLIMIT_NOFILE, &limit, nil)
	}
	if err != nil {
		return fmt.Errorf("limit the descriptors of %s to %d: %w", node.Name, count, err)
	}
	return nil
}

// CheckExit returns an error if the daemon has exited without a call to Kill.
func (node *Node) CheckExit() error {
	child := node.child.Load()
	if child == nil || child.IsRunning() || node.child.Load() != child {
		return nil
	}
	return node.DescribeFailure(fmt.Errorf("unexpected exit: %w", child.Wait(context.Background())))
}

// ReadLogTail returns the end of the daemon's output.
func (node *Node) ReadLogTail() string {
	content, err := os.ReadFile(node.LogFile)
	if err != nil {
		return err.Error()
	}
	return string(content[max(0, len(content)-logTailSize):])
}

// DescribeFailure adds the node's name and the end of its output to err.
func (node *Node) DescribeFailure(err error) error {
	return fmt.Errorf("%s: %w; end of %s:\n%s", node.Name, err, node.LogFile, node.ReadLogTail())
}

func (node *Node) addEndpoint(channel *partition.Channel, address netip.AddrPort) *partition.Endpoint {
	endpoint := channel.AddEndpoint(address, node.GetPID)
	node.endpoints = append(node.endpoints, endpoint)
	return endpoint
}

// runCommand runs the node's program with other arguments until it exits.
func (node *Node) runCommand(ctx context.Context, arguments ...string) error {
	child, err := node.startProcess(arguments)
	if err != nil {
		return err
	}
	if err := child.Wait(ctx); err != nil {
		return errors.Join(node.DescribeFailure(fmt.Errorf("%s: %w", arguments[0], err)), child.Kill())
	}
	return nil
}

func (node *Node) startProcess(arguments []string) (*process.Process, error) {
	if err := os.MkdirAll(node.Directory, 0o700); err != nil {
		return nil, err
	}
	// Of two definitions of a variable, a Go program uses the first.
	environment := slices.Concat(node.Environment, injection.GetEnvironment(node.Directory), os.Environ())
	return node.launcher.Start(process.Command{
		Program: node.Program, Arguments: arguments, Environment: environment, LogFile: node.LogFile, InheritedFiles: node.inheritedFiles,
	})
}

func (node *Node) applyFileSizeLimit() error {
	pid := node.GetPID()
	if pid == 0 || node.fileSizeLimit == nil {
		return nil
	}
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, node.fileSizeLimit, nil); err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("limit file size of %s: %w", node.Name, err)
	}
	return nil
}

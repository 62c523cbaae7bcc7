package testutil

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/testutil/simnet"
)

// simulationTimeout is real time. A goroutine that waits for a mutex or a system call stops the virtual clock.
const simulationTimeout = 10 * time.Minute

var (
	simulationSeed = flag.Uint64("simnet.seed", 1, "seed of the simulated network's delays and stalls")
	// The default is below the shortest timeout of the product, so that a stall causes no election.
	maxStall = flag.Duration("simnet.stall", 80*time.Millisecond, "longest random stall of a simulated host")
)

// simulatedNetworks maps the *testing.T of each simulation to its *simnet.Network.
var simulatedNetworks sync.Map

// Simulate runs test in parallel with other tests, in virtual time and with a simulated network. test must not call
// t.Run or t.Parallel.
//
// Unless GOMAXPROCS is 1, as with the flag -cpu 1, test runs in a child process with that flag. The race detector crashes
// if timers of one bubble fire on two threads (go.dev/issue/78156), and one thread makes a seed more reproducible.
func Simulate(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	if runtime.GOMAXPROCS(0) > 1 {
		runInChildProcess(t)
		return
	}
	startTime := time.Now().Truncate(time.Second)
	synctest.Test(t, func(t *testing.T) {
		// The clock starts in the year 2000, before the certificates of fixtures and the times of files.
		time.Sleep(time.Until(startTime))
		network := simnet.New(simnet.Config{Seed: *simulationSeed, MaxStall: *maxStall})
		simulatedNetworks.Store(t, network)
		t.Cleanup(func() {
			simulatedNetworks.Delete(t)
			// The clock stops when the test ends, and synctest panics for a goroutine that still waits.
			network.SetFilter(nil)
			network.ResetConnections()
			time.Sleep(time.Hour)
		})
		test(t)
	})
}

func runInChildProcess(t *testing.T) {
	t.Helper()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	// Virtual time does not depend on the CPU share, so the child yields to tests in real time.
	arguments := []string{"-n5", os.Args[0], "-test.run=" + pattern, "-test.cpu=1", "-test.v", "-test.timeout=" + simulationTimeout.String()}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			arguments = append(arguments, "-"+f.Name+"="+f.Value.String())
		}
	})
	command := exec.CommandContext(t.Context(), "nice", arguments...)
	command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	output, err := command.CombinedOutput()
	switch {
	case err == nil && bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")):
		t.Skipf("%s", output)
	case err != nil || !bytes.Contains(output, []byte("--- PASS: "+t.Name()+" ")):
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

// SimulateSubtest is t.Run for a subtest that calls Simulate.
func SimulateSubtest(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { Simulate(t, test) })
}

// GetSimulatedNetwork returns the network of a test that Simulate runs.
func GetSimulatedNetwork(t testing.TB) *simnet.Network {
	network, isSimulated := GetNetwork(t).(*simnet.Network)
	require.True(t, isSimulated, "the test must run under testutil.Simulate")
	return network
}

// GetNetwork returns the simulated network if Simulate runs the test, and otherwise that of the kernel.
func GetNetwork(t testing.TB) tcp.Network {
	if network, isSimulated := simulatedNetworks.Load(t); isSimulated {
		return network.(tcp.Network)
	}
	return kernelNetwork{tcp.System}
}

// A kernelNetwork lets a test close a listener and open it again. A child process that another test has just forked
// holds the socket until its exec.
type kernelNetwork struct{ tcp.Network }

func (n kernelNetwork) Listen(address string) (net.Listener, error) {
	for deadline := time.Now().Add(Timeout); ; time.Sleep(time.Millisecond) {
		if listener, err := n.Network.Listen(address); !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return listener, err
		}
	}
}

// Listen listens at address on the test's network, until the test ends.
func Listen(t testing.TB, address string) net.Listener {
	listener, err := GetNetwork(t).Listen(address)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// GetDialFunc returns the equivalent of net.Dialer.DialContext on the test's network.
func GetDialFunc(t testing.TB) func(ctx context.Context, network, address string) (net.Conn, error) {
	if network, isSimulated := GetNetwork(t).(*simnet.Network); isSimulated {
		return network.DialContext
	}
	return new(net.Dialer).DialContext
}

// NewUnstartedServer is httptest.NewUnstartedServer on the test's network. The server closes when the test ends.
func NewUnstartedServer(t testing.TB, handler http.Handler) *httptest.Server {
	server := &httptest.Server{Listener: Listen(t, "127.0.0.1:0"), Config: &http.Server{Handler: handler}}
	t.Cleanup(server.Close)
	return server
}

package deployment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/prometheus/common/expfmt"
	prometheusmodel "github.com/prometheus/common/model"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/injection"
	"norvale.example/fabric/internal/lab/cluster/testbed"
)

// A Server is a machine that runs one daemon.
type Server struct {
	*cluster.Node
	IP netip.Addr
	// DataDirectory holds every file that the daemon stores.
	DataDirectory string
	// ProgramDirectory applies to the next Start and to later commands.
	ProgramDirectory string

	deployment  *Deployment
	programName string
	runFlags    []string
	// namespace is nil unless another machine has the same IP.
	namespace *testbed.Namespace
}

// Start starts the daemon unless it is running. It does not wait until the daemon is ready.
func (s *Server) Start() (err error) {
	s.Program = s.getProgram()
	s.Arguments = slices.Concat([]string{"run", "--monitoring-address", s.getAddress(monitoringPort).String()}, s.runFlags)
	if s.namespace != nil {
		s.Arguments = slices.Concat([]string{"--net=" + s.namespace.GetPath(), s.Program}, s.Arguments)
		if s.Program, err = exec.LookPath("nsenter"); err != nil {
			return err
		}
	}
	return s.Node.Start()
}

// Erase kills the daemon and deletes its files.
func (s *Server) Erase() error { return errors.Join(s.Kill(), os.RemoveAll(s.Directory)) }

// CheckReady returns an error unless /readyz answers with status 200.
func (s *Server) CheckReady(ctx context.Context) error {
	_, err := s.readMonitoringPage(ctx, "/readyz")
	return err
}

// ReadMetrics returns the value of each series, keyed as in `name{label="value"}`.
func (s *Server) ReadMetrics(ctx context.Context) (map[string]float64, error) {
	page, err := s.readMonitoringPage(ctx, "/metrics")
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(prometheusmodel.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(page))
	values := map[string]float64{}
	for _, family := range families {
		samples, sampleErr := expfmt.ExtractSamples(&expfmt.DecodeOptions{}, family)
		err = errors.Join(err, sampleErr)
		for _, sample := range samples {
			values[sample.Metric.String()] = float64(sample.Value)
		}
	}
	return values, err
}

func (s *Server) readMonitoringPage(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.getAddress(monitoringPort).String()+path, nil)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{DisableKeepAlives: true, DisableCompression: true}
	if s.namespace != nil {
		transport.DialContext = s.namespace.Dial
	}
	return readResponse(transport, request)
}

// readResponse returns the body of the response. For any status but 200 it returns a *client.Problem with the body as its detail.
func readResponse(transport http.RoundTripper, request *http.Request) ([]byte, error) {
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", request.URL, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, &client.Problem{Status: response.StatusCode, Detail: string(body)}
	}
	return body, err
}

// runInstaller runs the machine's program until it exits. A later power loss keeps only what it has synced.
func (s *Server) runInstaller(ctx context.Context, url, input string, arguments ...string) error {
	command := s.deployment.buildCommand(ctx, url, input, s.getProgram(), arguments...)
	command.Env = append(command.Env, injection.GetEnvironment(s.Directory)...)
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The runtime discards the thread with its filter.
		err := errors.Join(os.MkdirAll(s.Directory, 0o700), injection.ObserveSyncs())
		if err == nil {
			_, err = runCommand(command)
		}
		result <- err
	}()
	return <-result
}

func (s *Server) getProgram() string { return filepath.Join(s.ProgramDirectory, s.programName) }

func (s *Server) getAddress(port uint16) netip.AddrPort { return netip.AddrPortFrom(s.IP, port) }

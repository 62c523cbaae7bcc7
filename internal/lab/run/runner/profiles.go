package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"norvale.example/fabric/internal/lab/cluster/clock"
)

// ProfilingConfig selects the processes that get a CPU profile, NAME.pprof, in the output directory.
type ProfilingConfig struct {
	IncludesReplicas, IncludesLab bool
	// SwitchCount selects the switches of the topology's first real hosts.
	SwitchCount int
	// Interval, if positive, replaces that profile with NAME.SECOND.pprof for each interval, so that a restart loses only one.
	Interval time.Duration
	// TraceDuration, if positive, adds NAME.trace: an execution trace from TraceStart, or else from the middle of the run.
	TraceDuration, TraceStart time.Duration
}

func (r *run) startProfiles(ctx context.Context) error {
	for _, replica := range r.cluster.ListMembers() {
		if replica.IsLocal && r.config.Profiling.IncludesReplicas {
			r.profileProcess(ctx, replica.Name, replica.MonitoringAddress)
		}
	}
	for _, s := range r.cluster.Switches {
		if s.IsLocal && s.MonitoringAddress.IsValid() {
			r.profileProcess(ctx, s.Name, s.MonitoringAddress)
		}
	}
	if !r.config.Profiling.IncludesLab {
		return nil
	}
	for _, emulator := range r.cluster.Emulators {
		r.profileProcess(ctx, emulator.Name, emulator.MonitoringAddress)
	}
	address, err := r.serveOwnProfiles()
	if err == nil {
		r.profileProcess(ctx, "lab", address)
	}
	return err
}

// serveOwnProfiles lets this process be profiled in the same way as the daemons.
func (r *run) serveOwnProfiles() (netip.AddrPort, error) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return netip.AddrPort{}, err
	}
	r.addCleanup(listener.Close)
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	go func() { _ = http.Serve(listener, mux) }() // It returns when the listener is closed.
	return netip.ParseAddrPort(listener.Addr().String())
}

func (r *run) profileProcess(ctx context.Context, name string, address netip.AddrPort) {
	duration := r.workload.Traffic.Duration.Duration()
	// savePage returns only an error of this machine, because the workload may have killed the process.
	savePage := func(ctx context.Context, delay time.Duration, page, fileName string) error {
		if err := clock.SleepUntil(ctx, r.manifest.Origin+delay); err != nil {
			return err
		}
		content, err := readMonitoringPage(ctx, address, "/debug/pprof/"+page)
		if err != nil {
			r.printProgress("cannot write %s: %v", fileName, err)
			return nil
		}
		return os.WriteFile(filepath.Join(r.config.OutputDirectory, fileName), content, 0o644)
	}
	r.startTask(ctx, func(ctx context.Context) (err error) {
		interval := r.config.Profiling.Interval
		if interval <= 0 {
			return savePage(ctx, 0, formatProfilePage(duration), name+".pprof")
		}
		// A profile takes about 0.1 s longer than its interval.
		for start := time.Duration(0); start < duration && err == nil; start = max(start+interval, clock.Now()-r.manifest.Origin) {
			err = savePage(ctx, start, formatProfilePage(interval), fmt.Sprintf("%s.%05.1f.pprof", name, start.Seconds()))
		}
		return err
	})
	r.startTask(ctx, func(ctx context.Context) error {
		return errors.Join(savePage(ctx, 0, "allocs", name+".start.heap"), savePage(ctx, duration, "allocs", name+".end.heap"))
	})
	if traceDuration := r.config.Profiling.TraceDuration; traceDuration > 0 {
		r.startTask(ctx, func(ctx context.Context) error {
			start := cmp.Or(r.config.Profiling.TraceStart, duration/2)
			return savePage(ctx, start, fmt.Sprintf("trace?seconds=%f", min(traceDuration, duration-start).Seconds()), name+".trace")
		})
	}
}

func formatProfilePage(duration time.Duration) string {
	return fmt.Sprintf("profile?seconds=%d", max(1, int(duration.Seconds())))
}

// Command state measures three real replicas that hold the state of the lab's region profile, without switches: loading it through the
// API, the rate of commits, memory, adding a replica under load, restarting all replicas, and reads.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/lab/workload/profile"
)

type options struct {
	programDirectory, profileDirectory string
	scale                              float64
	changeDuration                     time.Duration
	steps                              string
	queueCount                         int
}

// A benchmark holds the cluster, and the changes that it has not committed yet.
type benchmark struct {
	options
	fabric  *cluster.Cluster
	changes []workload.Event
	// changeRate is that of the profile, per second.
	changeRate      int
	hasTenantTokens bool
}

func main() {
	var o options
	flag.StringVar(&o.programDirectory, "program-directory", "bin", "directory of the daemons")
	flag.StringVar(&o.profileDirectory, "profile-directory", "", "directory for the replicas' logs and the profiles of one; none if empty")
	flag.Float64Var(&o.scale, "scale", 1, "scale of the region")
	flag.DurationVar(&o.changeDuration, "changes", 3*time.Minute, "length of the profile; two thirds of its changes are sent at the highest rate")
	flag.IntVar(&o.queueCount, "queues", 6, "number of client queues")
	flag.StringVar(&o.steps, "steps", "commit,restart,join", "steps after the load; also reads (times the lists), tenants (changes with every tenant's token) and serve (awaits an interrupt)")
	flag.Parse()
	if err := runBenchmark(o); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runBenchmark(o options) (err error) {
	if o.queueCount < 1 || o.changeDuration < time.Second {
		return errors.New("invalid flags: expected at least one queue, and changes of at least 1s")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	generated, err := profile.Generate("region", profile.Options{Scale: o.scale, Seed: 1, Duration: o.changeDuration})
	if err != nil {
		return err
	}
	b := &benchmark{options: o, changes: slices.DeleteFunc(generated.Events, func(event workload.Event) bool { return !event.IsChange() })}
	b.changeRate = len(b.changes) / int(o.changeDuration.Seconds())
	directory, err := os.MkdirTemp("", "fabric-state-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if b.fabric, err = cluster.Start(ctx, cluster.Config{ProgramDirectory: o.programDirectory, Directory: directory}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.fabric.CheckExits(), b.fabric.Close()) }()
	loadRegion := func(ctx context.Context) (string, error) { return b.loadTopology(ctx, &generated.Topology) }
	steps := map[string]func(context.Context) (figures string, _ error){
		"load": loadRegion, "commit": b.commitAtHighestRate, "restart": b.restartReplicas, "join": b.addReplicaUnderLoad,
		"reads": b.timeReads, "tenants": b.commitAsAllTenants, "serve": b.serveUntilInterrupted,
	}
	for name := range strings.SplitSeq("load,"+o.steps, ",") {
		if steps[name] == nil {
			return fmt.Errorf("invalid -steps %q: unknown step %q", o.steps, name)
		}
		if err := b.reportStep(ctx, name, steps[name]); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

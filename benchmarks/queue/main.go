// Command queue measures the time from client.Queue.Submit to enforcement, on a local cluster of the real daemons.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"time"

	"norvale.example/fabric/internal/lab/cluster"
)

type options struct {
	programDirectory, fault                             string
	hostCount, tenantCount, portCount, queueCount, rate int
	duration                                            time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.programDirectory, "program-directory", "bin", "directory of the daemons")
	flag.StringVar(&o.fault, "fault", "none", "none, leader-kill, leader-pause, follower-pause, leader-partition or rolling-restart")
	flag.IntVar(&o.hostCount, "hosts", 15, "number of switches")
	flag.IntVar(&o.tenantCount, "tenants", 1, "number of tenants, each with one network")
	flag.IntVar(&o.portCount, "ports", 15, "ports per network")
	flag.IntVar(&o.queueCount, "queues", 1, "number of queues")
	flag.IntVar(&o.rate, "rate", 5000, "changes per second")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "duration of the load")
	flag.Parse()
	if err := runBenchmark(o); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runBenchmark(o options) (err error) {
	if faults[o.fault] == nil || min(o.hostCount, o.tenantCount, o.portCount, o.queueCount, o.rate, int(o.duration.Seconds())) < 1 {
		return errors.New("invalid flags: expected a listed fault, positive numbers and a duration of at least 1s")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	config := cluster.Config{ProgramDirectory: o.programDirectory, Hosts: cluster.NameHosts(o.hostCount)}
	for parent, directory := range map[string]*string{os.TempDir(): &config.Directory, "/dev/shm/": &config.StoreDirectory} {
		*directory, err = os.MkdirTemp(parent, "fabric-queue-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(*directory)
	}
	fabric, err := cluster.Start(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, fabric.Close()) }()
	if err := createTenants(ctx, fabric.Client, o); err != nil {
		return err
	}
	faultResult := make(chan error, 1)
	time.AfterFunc(o.duration/4, func() { faultResult <- injectFault(ctx, fabric, o.fault) })
	samples, err := generateLoad(ctx, fabric, o)
	if err = errors.Join(err, <-faultResult); err != nil {
		return err
	}
	return reportSamples(samples, o)
}

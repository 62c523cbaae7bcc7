// Package demo shows the fabric's promises on a small cluster of the real daemons. Every statement
// that it prints comes from a packet or an API reply, and it fails if one is not as promised.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
)

const (
	hostCount = 20
	timeout   = 3 * time.Minute
)

// A demo keeps its first error, after which all of its methods do nothing.
type demo struct {
	ctx     context.Context
	output  io.Writer
	cluster *cluster.Cluster
	sockets sockets
	// ports is keyed by "tenant/port".
	ports map[string]client.Port
	err   error
}

// Run starts a cluster in a temporary directory, runs the scenarios and removes the cluster.
func Run(ctx context.Context, output io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "fabric-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	start := time.Now()
	started, err := cluster.Start(ctx, cluster.Config{Directory: directory, Hosts: cluster.NameHosts(hostCount)})
	if err != nil {
		return err
	}
	d := &demo{ctx: ctx, output: output, cluster: started, ports: map[string]client.Port{}}
	d.printLine("Started %d replicas and %d switches in %s.", len(started.Replicas), hostCount, formatSince(start))
	d.err = d.sockets.dialSwitches(ctx, started.Switches)
	d.showIsolation()
	d.showConflict()
	d.showRevocation()
	d.showFailStatic()
	d.showFailover()
	d.showPublicIP()
	d.printLine("\nAll scenarios passed in %s. Stopping the cluster.", formatSince(start))
	return errors.Join(d.err, started.Close())
}

func (d *demo) printLine(format string, arguments ...any) {
	if d.err == nil {
		fmt.Fprintf(d.output, format+"\n", arguments...)
	}
}

// runStep runs step unless an earlier one has failed.
func (d *demo) runStep(step func() error) {
	if d.err == nil {
		d.err = step()
	}
}

func (d *demo) commitOperations(operations ...client.Operation) (version uint64) {
	d.runStep(func() (err error) {
		version, err = d.cluster.Client.Commit(d.ctx, operations...)
		return err
	})
	return version
}

// waitForEnforcement waits until at most maxPendingCount switches have yet to apply version.
func (d *demo) waitForEnforcement(version uint64, maxPendingCount int) (pending []client.PendingHost) {
	d.runStep(func() error {
		for {
			reply, err := d.cluster.Client.GetEnforcement(d.ctx, version, client.EnforcementOptions{Wait: 2 * time.Second})
			if pending = reply.Pending; err != nil || len(pending) <= maxPendingCount {
				return err
			}
		}
	})
	return pending
}

func formatSince(start time.Time) string {
	elapsed := time.Since(start).Seconds()
	if elapsed < 1 {
		return fmt.Sprintf("%.1f ms", 1000*elapsed)
	}
	return fmt.Sprintf("%.1f s", elapsed)
}

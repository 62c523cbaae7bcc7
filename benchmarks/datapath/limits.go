package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"norvale.example/fabric/client"
)

const limitTrialTime = 3 * time.Second

// A limitTrial runs one TCP stream with a bit rate limit on one of its two ports.
type limitTrial struct {
	portName          string
	megabitsPerSecond uint64
}

func listLimitTrials() (trials []limitTrial) {
	for _, port := range guestPorts {
		for _, rate := range []uint64{10, 100, 1000} {
			trials = append(trials, limitTrial{port.Name, rate})
		}
	}
	return trials
}

func (t limitTrial) getMetric() metric {
	return metric{fmt.Sprintf("TCP goodput, %% of the %s's limit of %d Mbit/s", t.portName, t.megabitsPerSecond), 1}
}

func (e *environment) measureLimits(ctx context.Context, f *fabricSystem, measured result) error {
	for _, trial := range listLimitTrials() {
		limits := client.PortLimits{BitsPerSecond: trial.megabitsPerSecond * 1e6}
		update := client.Operation{Type: client.OperationPortUpdate, Tenant: measuredTenant, Name: trial.portName, Limits: &limits}
		if err := f.Enforce(ctx, update); err != nil {
			return err
		}
		gigabitsPerSecond, err := runTCPClient(ctx, e.guests[0], e.cpus.guests[0], max(e.duration, limitTrialTime), guestPorts[1].IP)
		measured[trial.getMetric()] = 100 * gigabitsPerSecond * 1e9 / float64(limits.BitsPerSecond)
		update.Limits = new(client.PortLimits)
		if err := errors.Join(err, f.Enforce(ctx, update)); err != nil {
			return err
		}
	}
	return nil
}

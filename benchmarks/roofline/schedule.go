package main

import (
	"encoding/gob"
	"errors"
	"os"
	"time"

	"norvale.example/fabric/internal/lab/run/plan"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/lab/workload/parallel"
)

// A schedule is all that a replay needs of a workload.
type schedule struct {
	HostCount int
	Changes   []scheduledChange
}

type scheduledChange struct {
	At    time.Duration
	Label string
	Hosts []int32 // The affected ones.
}

func buildSchedule(workloadDirectory string) (*schedule, error) {
	w, err := workload.Load(workloadDirectory)
	if err != nil {
		return nil, err
	}
	p, err := plan.New(w)
	if err != nil {
		return nil, err
	}
	if len(p.Steps) == 0 {
		return nil, errors.New("the workload has no changes")
	}
	s := &schedule{HostCount: len(w.Topology.Hosts), Changes: make([]scheduledChange, len(p.Steps))}
	parallel.Run(len(p.Steps), func(index int) {
		step, change := &p.Steps[index], &s.Changes[index]
		change.At, change.Label = step.At, w.Events[step.EventIndex].Label
		for _, host := range step.ListAffectedHosts() {
			change.Hosts = append(change.Hosts, int32(host))
		}
	})
	return s, nil
}

func (s *schedule) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(s), file.Close())
}

func loadSchedule(path string) (*schedule, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s := &schedule{}
	return s, gob.NewDecoder(file).Decode(s)
}

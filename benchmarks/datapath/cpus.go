package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A cpuSet is a list of CPU numbers.
type cpuSet []int

// cpuAssignment separates what would be separate machines or dedicated cores in production.
// With fewer than 8 CPUs the sets overlap.
type cpuAssignment struct {
	switches, guests [2]cpuSet
	controller       cpuSet
}

// listCPUs returns those on which this process may run.
func listCPUs() (available cpuSet, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("get CPU affinity: %w", err)
	}
	for cpu := 0; len(available) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			available = append(available, cpu)
		}
	}
	return available, nil
}

// assignCPUs also moves this process to the controller's CPUs.
func assignCPUs() (cpuAssignment, error) {
	available, err := listCPUs()
	if err != nil {
		return cpuAssignment{}, err
	}
	cpus := slices.Repeat(available, 8)
	assignment := cpuAssignment{controller: cpus[0:2], switches: [2]cpuSet{cpus[2:4], cpus[4:6]}, guests: [2]cpuSet{cpus[6:7], cpus[7:8]}}
	return assignment, exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list",
		assignment.controller.String(), strconv.Itoa(os.Getpid())).Run()
}

func (s cpuSet) String() string {
	var numbers []string
	for _, cpu := range s {
		numbers = append(numbers, strconv.Itoa(cpu))
	}
	return strings.Join(numbers, ",")
}

// wrapCommand returns the command line that runs command on s.
func (s cpuSet) wrapCommand(command ...string) []string {
	return append([]string{"taskset", "--cpu-list", s.String()}, command...)
}

// pinThread moves the calling thread to s.
func (s cpuSet) pinThread() error {
	var set unix.CPUSet
	for _, cpu := range s {
		set.Set(cpu)
	}
	return unix.SchedSetaffinity(0, &set)
}

// measureSteal calls run, and returns the time for which the hypervisor withheld CPUs, in percent of the CPU time demanded.
func measureSteal(run func() error) (float64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	initial, initialErr := proc.Stat()
	runErr := run()
	final, finalErr := proc.Stat()
	getDemand := func(cpu procfs.CPUStat) float64 {
		return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	}
	share := (final.CPUTotal.Steal - initial.CPUTotal.Steal) / (getDemand(final.CPUTotal) - getDemand(initial.CPUTotal))
	return 100 * share, errors.Join(initialErr, runErr, finalErr)
}

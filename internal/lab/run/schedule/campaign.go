package schedule

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/platform/durable"
)

const summaryFormatVersion = 1

// A Campaign runs the schedules of consecutive seeds, each in a process and a network namespace of its own.
type Campaign struct {
	FirstSeed            uint64
	Count, ParallelCount int
	// OutputDirectory receives report.json, and a directory with the logs of each schedule that failed.
	OutputDirectory string
	// KeepsLogs also keeps the logs of the schedules that passed.
	KeepsLogs bool
	// BuildCommand returns a command that calls Run, logs to standard error and prints the Report as JSON.
	BuildCommand func(ctx context.Context, seed uint64, directory string) *exec.Cmd
	// Output receives a line for each schedule, and the totals.
	Output io.Writer
}

// A Summary is the content of a campaign's report.json.
type Summary struct {
	FormatVersion  int `json:"format_version"`
	ScheduleCount  int `json:"schedule_count"`
	ViolationCount int `json:"violation_count"`
	ErrorCount     int `json:"error_count"`
	Totals
	// ExemptScheduleCounts holds the number of schedules that used each exemption.
	ExemptScheduleCounts map[string]int `json:"exempt_schedule_counts"`
	Schedules            []Report       `json:"schedules"`
}

// Run returns an error if a schedule found a violation or could not be run.
func (c Campaign) Run(ctx context.Context) error {
	if c.Count < 1 || c.ParallelCount < 1 {
		return fmt.Errorf("count=%d and parallel=%d, expected at least 1", c.Count, c.ParallelCount)
	}
	if err := os.MkdirAll(c.OutputDirectory, 0o755); err != nil {
		return err
	}
	summary := Summary{FormatVersion: summaryFormatVersion, Totals: newTotals(), ExemptScheduleCounts: map[string]int{}}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(c.ParallelCount)
	for index := 0; index < c.Count && ctx.Err() == nil; index++ {
		group.Go(func() error {
			report := newReport(c.FirstSeed + uint64(index))
			if err := c.runSchedule(ctx, &report); err != nil {
				report.Error = err.Error()
			}
			mutex.Lock()
			defer mutex.Unlock()
			summary.addReport(report)
			_, err := fmt.Fprintf(c.Output, "seed %d (%.0f s): %s\n", report.Seed, report.DurationSeconds, describeResult(report))
			return err
		})
	}
	err := errors.Join(group.Wait(), ctx.Err(), durable.WriteJSON(filepath.Join(c.OutputDirectory, "report.json"), summary, 0o644))
	fmt.Fprintf(c.Output, "schedules: %d, violations: %d, errors: %d\nchecked: %s\nexempt: %s\n",
		summary.ScheduleCount, summary.ViolationCount, summary.ErrorCount, formatCounts(summary.Counts), formatCounts(summary.Exemptions))
	if failedCount := summary.ViolationCount + summary.ErrorCount; failedCount > 0 {
		return errors.Join(err, fmt.Errorf("%d of %d schedules failed; see their logs in %s", failedCount, c.Count, c.OutputDirectory))
	}
	return err
}

func (c Campaign) runSchedule(ctx context.Context, report *Report) error {
	directory, err := filepath.Abs(filepath.Join(c.OutputDirectory, fmt.Sprintf("seed-%d", report.Seed)))
	if err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(directory, "steps.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	var output bytes.Buffer
	command := c.BuildCommand(ctx, report.Seed, directory)
	command.Stdout, command.Stderr = &output, log
	if err := deployment.RunIsolated(command); err != nil {
		return fmt.Errorf("run in new user and network namespaces: %w; see %s", err, log.Name())
	}
	if err := json.Unmarshal(output.Bytes(), report); err != nil || c.KeepsLogs || report.Violation != nil || report.Error != "" {
		return err
	}
	return os.RemoveAll(directory)
}

func (summary *Summary) addReport(report Report) {
	summary.ScheduleCount++
	if report.Violation != nil {
		summary.ViolationCount++
	} else if report.Error != "" {
		summary.ErrorCount++
	}
	addCounts(summary.Counts, report.Counts)
	addCounts(summary.Actions, report.Actions)
	addCounts(summary.Exemptions, report.Exemptions)
	for exemption := range report.Exemptions {
		summary.ExemptScheduleCounts[exemption]++
	}
	summary.Schedules = append(summary.Schedules, report)
}

func addCounts(totals, counts map[string]int) {
	for name, count := range counts {
		totals[name] += count
	}
}

func formatCounts(counts map[string]int) string {
	if len(counts) == 0 {
		return "nothing"
	}
	var items []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		items = append(items, fmt.Sprintf("%s=%d", name, counts[name]))
	}
	return strings.Join(items, " ")
}

func describeResult(report Report) string {
	switch {
	case report.Violation != nil:
		firstLine, _, _ := strings.Cut(report.Violation.Detail, "\n")
		return fmt.Sprintf("VIOLATION of %s at step %d: %s", report.Violation.Check, report.Violation.Step, firstLine)
	case report.Error != "":
		return "ERROR: " + report.Error
	}
	return "passed"
}

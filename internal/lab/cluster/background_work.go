package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// A processStart relates the times in a part of a node's log to the lab's clock.
type processStart struct {
	time      time.Duration
	logOffset int
}

func (node *Node) recordStart() {
	start := processStart{time: clock.Now()}
	if log, err := os.Stat(node.LogFile); err == nil {
		start.logOffset = int(log.Size())
	}
	node.starts = append(node.starts, start)
}

// ListBackgroundWork returns the snapshots of a local replica, and with Config.TraceCollections its garbage collections.
func (replica *Replica) ListBackgroundWork() ([]history.BackgroundWork, error) {
	log, err := os.ReadFile(replica.LogFile)
	return parseBackgroundWork(log, replica.starts, clock.GetUnixOffset()), err
}

func parseBackgroundWork(log []byte, starts []processStart, unixOffset time.Duration) (works []history.BackgroundWork) {
	var startTime time.Duration
	offset := 0
	for line := range bytes.Lines(log) {
		for ; len(starts) > 0 && starts[0].logOffset <= offset; starts = starts[1:] {
			startTime = starts[0].time
		}
		offset += len(line)
		var number, percent int
		var seconds, sweepPause, mark, markPause float64 // The last three are in milliseconds.
		var snapshot struct {
			Time     time.Time     `json:"time"`
			Message  string        `json:"msg"`
			Duration time.Duration `json:"duration"`
		}
		if _, err := fmt.Sscanf(string(line), "gc %d @%fs %d%%: %f+%f+%f ms clock", &number, &seconds, &percent, &sweepPause, &mark, &markPause); err == nil {
			start := startTime + time.Duration(seconds*float64(time.Second))
			end := start + time.Duration((sweepPause+mark+markPause)*float64(time.Millisecond))
			works = append(works, history.BackgroundWork{Interval: history.Interval{Start: start, End: end}, Kind: history.WorkCollection})
		} else if json.Unmarshal(line, &snapshot) == nil && snapshot.Message == "snapshot written" {
			end := time.Duration(snapshot.Time.UnixNano()) - unixOffset
			works = append(works, history.BackgroundWork{Interval: history.Interval{Start: end - snapshot.Duration, End: end}, Kind: history.WorkSnapshot})
		}
	}
	return works
}

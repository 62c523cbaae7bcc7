package runner

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/workload"
)

// externalFaults maps the type of an externalFault to the fault of each node on its machines.
var externalFaults = map[string]history.Fault{
	"partition":   {Condition: history.ConditionPartitioned, Scope: workload.ScopeAll, Direction: workload.DirectionBoth},
	"packet_loss": {Condition: history.ConditionLosingPackets},
	"power_loss":  {Condition: history.ConditionDown},
}

// An externalFault is a fault of whole machines that something other than the lab caused.
type externalFault struct {
	Type   string `json:"type"`
	Shards []int  `json:"shards"`
	// Start and End each hold the Unix times, in seconds on shard 0's clock, before and after the action.
	Start [2]float64 `json:"start"`
	End   [2]float64 `json:"end"`
}

// parseExternalFault accepts a power loss only on the machines of replicas, because the history of its shards is lost.
func parseExternalFault(data []byte, shardCount, dedicatedShardCount int, voterShards []int) (fault externalFault, err error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&fault); err != nil {
		return fault, err
	}
	template, isKnown := externalFaults[fault.Type]
	if !isKnown {
		return fault, fmt.Errorf("type is %q, expected partition, packet_loss or power_loss", fault.Type)
	}
	if template.Condition == history.ConditionDown {
		shardCount = dedicatedShardCount
	}
	if len(fault.Shards) == 0 || slices.Min(fault.Shards) < 1 || slices.Max(fault.Shards) >= shardCount {
		return fault, fmt.Errorf("shards is %v, expected indexes from 1 to %d for type %s", fault.Shards, shardCount-1, fault.Type)
	}
	// The checker would take such a partition for a loss of the quorum, which suspends the time bounds.
	remainingCount := len(slices.DeleteFunc(slices.Clone(voterShards), func(shard int) bool { return slices.Contains(fault.Shards, shard) }))
	if template.Condition == history.ConditionPartitioned && 2*remainingCount <= len(voterShards) {
		return fault, fmt.Errorf("shards %v hold %d of %d voters, expected a minority", fault.Shards, len(voterShards)-remainingCount, len(voterShards))
	}
	if times := slices.Concat(fault.Start[:], fault.End[:]); !slices.IsSorted(times) {
		return fault, fmt.Errorf("start and end are %f, expected ascending times", times)
	}
	return fault, nil
}

// findInitialLeader supplies history.Fault.WasLeader for an external fault.
func (r *run) findInitialLeader(ctx context.Context) (err error) {
	if r.changes != nil && r.config.ExternalFaultFile != "" {
		r.initialLeader, err = r.cluster.WaitForLeader(ctx)
	}
	return err
}

// recordExternalFault runs on shard 0 after the replay, when the file describes a fault that has ended.
func (r *run) recordExternalFault(context.Context) error {
	if r.initialLeader == nil {
		return nil
	}
	data, err := os.ReadFile(r.config.ExternalFaultFile)
	if err != nil {
		return err
	}
	var voterShards []int
	for _, voter := range r.cluster.Replicas {
		voterShards = append(voterShards, voter.ShardIndex)
	}
	fault, err := parseExternalFault(data, r.config.getShardCount(), r.config.getDedicatedShardCount(), voterShards)
	if err != nil {
		return fmt.Errorf("%s: %w", r.config.ExternalFaultFile, err)
	}
	start, end := convertUnixTimes(fault.Start), convertUnixTimes(fault.End)
	if replay := (history.Interval{Start: r.manifest.Origin, End: clock.Now()}); !replay.Contains(history.Interval{Start: start.Start, End: end.End}) {
		return fmt.Errorf("%s: the fault lasted from %v to %v after the origin, expected it within the replay",
			r.config.ExternalFaultFile, start.Start-replay.Start, end.End-replay.Start)
	}
	recordNode := func(node *cluster.Node, index int, isReplica bool) {
		if !slices.Contains(fault.Shards, node.ShardIndex) {
			return
		}
		first := externalFaults[fault.Type]
		first.IsExternal, first.IsReplica, first.Node = true, isReplica, index
		last := first
		first.Interval, first.Active, first.WasLeader, last.Interval = start, true, node == r.initialLeader.Node, end
		r.writer.AddRecord(history.Record{Fault: &first})
		r.writer.AddRecord(history.Record{Fault: &last})
	}
	for _, replica := range r.cluster.ListMembers() {
		recordNode(replica.Node, replica.Index, true)
	}
	for _, s := range r.cluster.Switches {
		recordNode(s.Node, s.Index, false)
	}
	if externalFaults[fault.Type].Condition == history.ConditionDown {
		return r.shard.collector.ReplaceLostShards(fault.Shards)
	}
	return nil
}

func convertUnixTimes(times [2]float64) history.Interval {
	offset := clock.GetUnixOffset()
	return history.Interval{Start: time.Duration(times[0]*float64(time.Second)) - offset, End: time.Duration(times[1]*float64(time.Second)) - offset}
}

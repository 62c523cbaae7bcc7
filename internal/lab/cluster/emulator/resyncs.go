package emulator

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/workload/parallel"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A resync keeps its two tables, because comparing them during a run would take CPU time from the replicas.
type resync struct {
	history.Resync
	before, after *flowtable.Table
}

// TakeResyncs returns and clears the resyncs of all hosts.
func (s *Service) TakeResyncs(_ struct{}, records *[]history.Resync) error {
	var resyncs []resync
	for _, h := range s.hosts {
		h.mutex.Lock()
		resyncs, h.resyncs = append(resyncs, h.resyncs...), nil
		h.mutex.Unlock()
	}
	getDifferenceSize := memoize(func(pair [2]*flowtable.EntrySet) uint64 { return computeDifferenceSize(pair[0], pair[1]) })
	*records = make([]history.Resync, len(resyncs))
	return parallel.ForEach(len(resyncs), func(index int) error {
		r := resyncs[index]
		for after := range r.after.Segments() {
			if before := r.before.GetSegment(after.NetworkID()); before == nil {
				r.DifferenceSize += uint64(after.Size())
			} else if before.Digest() != after.Digest() {
				r.DifferenceSize += getDifferenceSize([2]*flowtable.EntrySet{before, after})
			}
		}
		(*records)[index] = r.Resync
		return nil
	})
}

// computeDifferenceSize returns the size of the added and changed entries, and of the keys of the deleted ones.
func computeDifferenceSize(before, after *flowtable.EntrySet) uint64 {
	const kindSize = 1
	size := 0
	previous, next := slices.Collect(before.All()), slices.Collect(after.All())
	for len(previous)+len(next) > 0 {
		switch order := compareFirstKeys(previous, next); {
		case order < 0:
			size, previous = size+kindSize+protowire.SizeVarint(previous[0].Key().ID), previous[1:]
		case order > 0:
			size, next = size+len(next[0]), next[1:]
		default:
			if previous[0] != next[0] {
				size += len(next[0])
			}
			previous, next = previous[1:], next[1:]
		}
	}
	return uint64(size)
}

// compareFirstKeys sorts an empty list last.
func compareFirstKeys(a, b []flowtable.Entry) int {
	if len(a) == 0 || len(b) == 0 {
		return len(b) - len(a)
	}
	keyA, keyB := a[0].Key(), b[0].Key()
	return cmp.Or(cmp.Compare(keyA.Kind, keyB.Kind), cmp.Compare(keyA.ID, keyB.ID))
}

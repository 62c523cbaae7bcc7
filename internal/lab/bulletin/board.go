// Package bulletin distributes values from shard 0 of a run to the other shards: credentials,
// assigned ids, the start time and the current leader. Data flows only outward from shard 0, and no
// value is a command; each shard takes its actions from its own copy of the workload.
package bulletin

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"sync"
)

// An entry is the gob encoding of one topic's value.
type entry struct {
	Topic string
	Value []byte
}

// A Board is an append-only map from topics to values. It is safe for concurrent use.
type Board struct {
	isPublisher bool

	mutex   sync.Mutex
	entries []entry
	values  map[string][]byte
	// appended is closed and replaced by every append.
	appended chan struct{}
}

// NewBoard returns an empty board. isPublisher is true on shard 0.
func NewBoard(isPublisher bool) *Board {
	return &Board{isPublisher: isPublisher, values: map[string][]byte{}, appended: make(chan struct{})}
}

// Share returns the same value on every shard. Shard 0 computes it, and the others wait for it.
func Share[T any](ctx context.Context, board *Board, topic string, compute func() (T, error)) (T, error) {
	if !board.isPublisher {
		return Receive[T](ctx, board, topic)
	}
	value, err := compute()
	if err != nil {
		return value, err
	}
	return value, board.Publish(topic, value)
}

// Publish sets the value of a new topic.
func (board *Board) Publish(topic string, value any) error {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(value); err != nil {
		return fmt.Errorf("encode topic %q: %w", topic, err)
	}
	board.appendEntry(entry{Topic: topic, Value: buffer.Bytes()})
	return nil
}

// Receive waits until topic has a value and returns it.
func Receive[T any](ctx context.Context, board *Board, topic string) (value T, err error) {
	for {
		board.mutex.Lock()
		encoded, appended := board.values[topic], board.appended
		board.mutex.Unlock()
		if encoded != nil {
			err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&value)
			return value, err
		}
		select {
		case <-appended:
		case <-ctx.Done():
			return value, fmt.Errorf("wait for %q from shard 0: %w", topic, context.Cause(ctx))
		}
	}
}

func (board *Board) appendEntry(e entry) {
	board.mutex.Lock()
	defer board.mutex.Unlock()
	board.entries = append(board.entries, e)
	board.values[e.Topic] = e.Value
	close(board.appended)
	board.appended = make(chan struct{})
}

// listEntries returns all entries, and a channel that is closed when there are more.
func (board *Board) listEntries() ([]entry, <-chan struct{}) {
	board.mutex.Lock()
	defer board.mutex.Unlock()
	return board.entries, board.appended
}

// Package topiclog distributes values from shard 0 of a run to the other shards: credentials,
// assigned ids, the start time and the current leader. Data flows only outward from shard 0, and no
// value is a command; each shard takes its actions from its own copy of the workload.
package topiclog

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

// A Log is an append-only map from topics to values. It is safe for concurrent use.
type Log struct {
	isPublisher bool

	mutex   sync.Mutex
	entries []entry
	values  map[string][]byte
	// appended is closed and replaced by every append.
	appended chan struct{}
}

// New returns an empty log. isPublisher is true on shard 0.
func New(isPublisher bool) *Log {
	return &Log{isPublisher: isPublisher, values: map[string][]byte{}, appended: make(chan struct{})}
}

// Share returns the same value on every shard. Shard 0 computes it, and the others wait for it.
func Share[T any](ctx context.Context, log *Log, topic string, compute func() (T, error)) (T, error) {
	if !log.isPublisher {
		return Receive[T](ctx, log, topic)
	}
	value, err := compute()
	if err != nil {
		return value, err
	}
	return value, log.Publish(topic, value)
}

// Publish sets the value of a new topic.
func (log *Log) Publish(topic string, value any) error {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(value); err != nil {
		return fmt.Errorf("encode topic %q: %w", topic, err)
	}
	log.appendEntry(entry{Topic: topic, Value: buffer.Bytes()})
	return nil
}

// Receive waits until topic has a value and returns it.
func Receive[T any](ctx context.Context, log *Log, topic string) (value T, err error) {
	for {
		log.mutex.Lock()
		encoded, appended := log.values[topic], log.appended
		log.mutex.Unlock()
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

func (log *Log) appendEntry(e entry) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.entries = append(log.entries, e)
	log.values[e.Topic] = e.Value
	close(log.appended)
	log.appended = make(chan struct{})
}

// listEntries returns all entries, and a channel that is closed when there are more.
func (log *Log) listEntries() ([]entry, <-chan struct{}) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.entries, log.appended
}

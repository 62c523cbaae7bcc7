package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"norvale.example/fabric/internal/lab/workload"
)

// Paths within a run's output directory.
const (
	historyDirectory  = "history"
	workloadDirectory = "history/workload"
	manifestFile      = "history/manifest.json"
	recordFile        = "history/records.jsonl"
	packetFile        = "history/packets.bin"
)

// ShardFiles are the files that every shard writes. The last one marks the history as complete.
var ShardFiles = []string{recordFile, packetFile, manifestFile}

// flushSize is the number of buffered bytes at which a file is written.
const flushSize = 256 << 10

// A Writer records one shard's history. It is safe for concurrent use. Close returns the first
// error of any earlier call.
type Writer struct {
	directory  string
	shardIndex int

	recordMutex sync.Mutex
	recordSink  sink
	records     []byte

	packetMutex    sync.Mutex
	packetSink     sink
	packets        packetEncoder
	flowCount      uint32
	injectionCount uint64
}

// A sink is a file that remembers its first error.
type sink struct {
	file *os.File
	err  error
}

// flushBuffer writes and empties *buffer if it holds at least minSize bytes.
func (s *sink) flushBuffer(buffer *[]byte, minSize int) {
	if len(*buffer) >= minSize {
		_, err := s.file.Write(*buffer)
		s.err = cmp.Or(s.err, err)
		*buffer = (*buffer)[:0]
	}
}

// Create starts a history in outputDirectory, replacing any earlier one. Shard 0 saves a copy of w.
func Create(outputDirectory string, shardIndex int, w *workload.Workload) (*Writer, error) {
	directory := filepath.Join(outputDirectory, historyDirectory)
	if err := errors.Join(os.RemoveAll(directory), os.MkdirAll(directory, 0o755)); err != nil {
		return nil, err
	}
	if shardIndex == 0 {
		if err := w.Save(filepath.Join(outputDirectory, workloadDirectory)); err != nil {
			return nil, err
		}
	}
	records, err := os.Create(filepath.Join(outputDirectory, recordFile))
	if err != nil {
		return nil, err
	}
	packets, err := os.Create(filepath.Join(outputDirectory, packetFile))
	if err != nil {
		return nil, errors.Join(err, records.Close())
	}
	return &Writer{directory: outputDirectory, shardIndex: shardIndex, recordSink: sink{file: records}, packetSink: sink{file: packets}}, nil
}

// AddRecord appends record.
func (w *Writer) AddRecord(record Record) {
	line, err := json.Marshal(record)
	w.recordMutex.Lock()
	defer w.recordMutex.Unlock()
	w.recordSink.err = cmp.Or(w.recordSink.err, err)
	w.records = append(append(w.records, line...), '\n')
	w.recordSink.flushBuffer(&w.records, flushSize)
}

// AddFlow defines a flow and returns the value of Injection.Flow for its packets.
func (w *Writer) AddFlow(flow Flow) uint32 {
	w.packetMutex.Lock()
	defer w.finishRow()
	w.packets.appendFlow(&flow)
	w.flowCount++
	return w.flowCount - 1
}

// AddInjection records a packet that is about to be sent, and returns its identity.
func (w *Writer) AddInjection(injection Injection) PacketID {
	w.packetMutex.Lock()
	defer w.finishRow()
	w.packets.appendInjection(injection)
	w.injectionCount++
	return PacketID(uint64(w.shardIndex)<<sequenceBits | (w.injectionCount - 1))
}

// AddDelivery records a packet that a switch delivered.
func (w *Writer) AddDelivery(delivery Delivery) {
	w.packetMutex.Lock()
	defer w.finishRow()
	w.packets.appendDelivery(&delivery)
}

// AddApplied records applied reports, in any order.
func (w *Writer) AddApplied(reports ...Applied) {
	w.packetMutex.Lock()
	defer w.finishRow()
	for _, applied := range reports {
		w.packets.appendApplied(applied)
	}
}

func (w *Writer) finishRow() {
	w.packetSink.flushBuffer(&w.packets.buffer, flushSize)
	w.packetMutex.Unlock()
}

// Close completes the history with manifest, whose FormatVersion and ShardIndex it sets. All other
// calls must have returned.
func (w *Writer) Close(manifest Manifest) error {
	w.recordSink.flushBuffer(&w.records, 0)
	w.packetSink.flushBuffer(&w.packets.buffer, 0)
	manifest.FormatVersion, manifest.ShardIndex = FormatVersion, w.shardIndex
	data, err := json.MarshalIndent(manifest, "", "  ")
	if err := errors.Join(err, w.recordSink.err, w.packetSink.err, w.recordSink.file.Close(), w.packetSink.file.Close()); err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return os.WriteFile(filepath.Join(w.directory, manifestFile), append(data, '\n'), 0o644)
}

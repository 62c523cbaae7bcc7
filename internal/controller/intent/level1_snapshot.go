package intent

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/hashchain"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/span"
)

// The body of snapshot format 1 is a gob stream: a format1Header, then the sections in the order of CaptureFormat1.
// A section is a sequence of batches that ends with an empty batch.
const (
	recordBatchSize = 1024
	chunkBatchSize  = 4
)

type format1Section func(*gob.Encoder) error

// CaptureFormat1 returns a function that writes the current state.
func (s *State) captureFormat1() func(io.Writer) error {
	historySymbols, historyChunks := s.history.CaptureFormat1()
	header := format1Header{HistorySymbols: historySymbols, Metadata: format1Metadata{
		Version: s.Version(), LastID: s.metadata.LastID, FeatureLevel: s.FeatureLevel(),
		Restores: collection.MapSlice(s.metadata.Restores, func(r Restore) format1Restore {
			return format1Restore{BackupVersion: r.BackupVersion, Version: r.Version, Confirmed: r.Released}
		}),
	}}
	openIntervals, closedIntervals := s.spans.CaptureIntervals()
	ports := collection.SortLater(portKind.captureAll(s), func(port *Port) uint64 { return port.ID })
	rules := collection.SortLater(ruleKind.captureAll(s), func(rule *Rule) uint64 { return rule.ID })
	encodeInterval := func(interval span.Interval) format1SpanInterval { return format1SpanInterval(interval) }
	sections := []format1Section{
		func(encoder *gob.Encoder) error { return encoder.Encode(header) },
		newFormat1Section(recordBatchSize, collection.MapSequence(hostKind.captureAll(s), encodeFormat1Host)),
		newFormat1Section(recordBatchSize, collection.MapSequence(tenantKind.captureAll(s), encodeFormat1Tenant)),
		newFormat1Section(recordBatchSize, collection.MapSequence(networkKind.captureAll(s), encodeFormat1Network)),
		newFormat1Section(recordBatchSize, collection.MapSequence(ports, encodeFormat1Port)),
		newFormat1Section(recordBatchSize, collection.MapSequence(rules, encodeFormat1Rule)),
		newFormat1Section(recordBatchSize, collection.MapSequence(peeringKind.captureAll(s), encodeFormat1Peering)),
		newFormat1Section(recordBatchSize, collection.MapSequence(tokenKind.captureAll(s), encodeFormat1Token)),
		newFormat1Section(recordBatchSize, collection.MapSequence(openIntervals, encodeInterval)),
		newFormat1Section(recordBatchSize, collection.MapSequence(closedIntervals, encodeInterval)),
		newFormat1Section(chunkBatchSize, slices.Values(historyChunks)),
		newFormat1Section(chunkBatchSize, slices.Values(s.level1Keys.CaptureChunks())),
	}
	return func(writer io.Writer) error {
		encoder := gob.NewEncoder(writer)
		for _, encodeSection := range sections {
			if err := encodeSection(encoder); err != nil {
				return err
			}
		}
		return nil
	}
}

func newFormat1Section[T any](batchSize int, values iter.Seq[T]) format1Section {
	return func(encoder *gob.Encoder) error {
		for batch := range slices.Chunk(slices.Collect(values), batchSize) {
			if err := encoder.Encode(batch); err != nil {
				return err
			}
		}
		return encoder.Encode([]T{})
	}
}

func decodeFormat1(reader io.Reader) (*State, error) {
	decoder := &format1Decoder{decoder: gob.NewDecoder(reader), state: NewStateAtLevel(Level1)}
	var header format1Header
	if err := decoder.decoder.Decode(&header); err != nil {
		return nil, err
	}
	if level := header.Metadata.FeatureLevel; level != Level1 {
		return nil, fmt.Errorf("feature level %d, expected %d in format version %d", level, Level1, snapshotFormat1)
	}
	s := decoder.state
	s.metadata.Version, s.metadata.LastID = header.Metadata.Version, header.Metadata.LastID
	s.metadata.Restores = collection.MapSlice(header.Metadata.Restores, func(r format1Restore) Restore {
		return Restore{BackupVersion: r.BackupVersion, Version: r.Version, Released: r.Confirmed}
	})
	s.hashChain, decoder.err = hashchain.Decode(s.Version(), nil)

	decodeFormat1Records(decoder, hostKind, decodeFormat1Host)
	decodeFormat1Records(decoder, tenantKind, decodeFormat1Tenant)
	decodeFormat1Records(decoder, networkKind, decodeFormat1Network)
	decodeFormat1Records(decoder, portKind, decodeFormat1Port)
	decodeFormat1Records(decoder, ruleKind, decodeFormat1Rule)
	decodeFormat1Records(decoder, peeringKind, decodeFormat1Peering)
	decodeFormat1Records(decoder, tokenKind, decodeFormat1Token)
	for range 2 { // The open intervals, then the closed ones.
		decodeFormat1Section(decoder, func(interval format1SpanInterval) error {
			s.spans.AddInterval(span.Interval(interval))
			return nil
		})
	}
	decodeFormat1Section(decoder, func(chunk history.Format1Chunk) error {
		return s.history.LoadFormat1Chunk(header.HistorySymbols, chunk)
	})
	var keyChunks []idempotency.Format1KeyChunk
	decodeFormat1Section(decoder, func(chunk idempotency.Format1KeyChunk) error {
		if !chunk.IsConsistent() {
			return errors.New("an idempotency key has no result")
		}
		keyChunks = append(keyChunks, chunk)
		return nil
	})
	s.level1Keys = idempotency.NewLevel1Store(keyChunks)
	s.estimateLastChanges()
	s.countSpanReferences()
	return s, decoder.err
}

// A format1Decoder keeps its first error and then does nothing.
type format1Decoder struct {
	decoder *gob.Decoder
	state   *State
	err     error
}

func decodeFormat1Section[T any](decoder *format1Decoder, load func(T) error) {
	for decoder.err == nil {
		var batch []T
		decoder.err = decoder.decoder.Decode(&batch)
		if len(batch) == 0 {
			return
		}
		for index := 0; index < len(batch) && decoder.err == nil; index++ {
			decoder.err = load(batch[index])
		}
	}
}

func decodeFormat1Records[F, R any](decoder *format1Decoder, kind *recordKind[R], convert func(*F) *R) {
	decodeFormat1Section(decoder, func(stored *F) error {
		loaded := convert(stored)
		return kind.loadRecord(decoder.state, loaded, kind.appendValue(nil, loaded, decoder.state.getMessageBuffers()))
	})
}

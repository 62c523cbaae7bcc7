package intent

import (
	"encoding/gob"
	"fmt"
	"io"
	"iter"
	"net/netip"
	"slices"

	"github.com/tidwall/btree"
)

// An encoded snapshot is snapshotMagic, one byte of format version, and a gob stream: a snapshotHeader, then
// the sections in the order of Encode. A section is a sequence of batches that ends with an empty batch.
// The container that stores or transfers the snapshot provides the checksum.
const (
	snapshotMagic         = "fabric-intent\n"
	snapshotFormatVersion = 1
	recordBatchSize       = 1024
	chunkBatchSize        = 4
)

type snapshotHeader struct {
	Metadata struct {
		Version, LastID uint64
		FeatureLevel    int
		Restores        []Restore
	}
	HistorySymbols []string
}

// A Snapshot is an immutable copy of a State that shares its memory.
type Snapshot struct {
	tables
	header                         snapshotHeader
	openIntervals, closedIntervals *btree.BTreeG[spanInterval]
	historyChunks                  []historyChunk
	idempotencyChunks              []idempotencyChunk
	hashChain                      HashChain
}

// Snapshot captures the state without copying any record. Later writes copy the B-tree nodes that they change.
func (s *State) Snapshot() *Snapshot {
	header := snapshotHeader{HistorySymbols: s.history.symbols}
	header.Metadata.Version, header.Metadata.LastID = s.metadata.Version, s.metadata.LastID
	header.Metadata.FeatureLevel, header.Metadata.Restores = s.metadata.FeatureLevel, s.metadata.Restores
	return &Snapshot{
		tables: tables{
			hosts: *s.hosts.Copy(), tenants: *s.tenants.Copy(), networks: *s.networks.Copy(), ports: *s.ports.Copy(),
			rules: *s.rules.Copy(), peerings: *s.peerings.Copy(), tokens: *s.tokens.Copy(),
		},
		header:            header,
		openIntervals:     s.spans.open.Copy(),
		closedIntervals:   s.spans.closed.Copy(),
		historyChunks:     slices.Clone(s.history.chunks),
		idempotencyChunks: slices.Clone(s.idempotency.chunks),
		hashChain:         s.hashChain,
	}
}

// Version returns the version of the captured state.
func (s *Snapshot) Version() uint64 { return s.header.Metadata.Version }

// Encode writes the snapshot. It may run concurrently with any method of the State.
func (s *Snapshot) Encode(writer io.Writer) error {
	encoder := sectionEncoder{encoder: gob.NewEncoder(writer)}
	_, encoder.err = writer.Write(append([]byte(snapshotMagic), snapshotFormatVersion))
	encoder.encodeValue(s.header)
	encodeSection(&encoder, recordBatchSize, iterateValues(&s.hosts))
	encodeSection(&encoder, recordBatchSize, iterateValues(&s.tenants))
	encodeSection(&encoder, recordBatchSize, iterateValues(&s.networks))
	encodeSection(&encoder, recordBatchSize, iterateValues(&s.ports))
	encodeSection(&encoder, recordBatchSize, iterateValues(&s.rules))
	encodeSection(&encoder, recordBatchSize, iterateValues(&s.peerings))
	encodeSection(&encoder, recordBatchSize, iterateValues(&s.tokens))
	encodeSection(&encoder, recordBatchSize, s.openIntervals.Scan)
	encodeSection(&encoder, recordBatchSize, s.closedIntervals.Scan)
	encodeSection(&encoder, chunkBatchSize, slices.Values(s.historyChunks))
	encodeSection(&encoder, chunkBatchSize, slices.Values(s.idempotencyChunks))
	if s.header.Metadata.FeatureLevel >= Level2 {
		encoder.encodeValue(s.hashChain.encode())
	}
	if encoder.err != nil {
		return fmt.Errorf("encode intent snapshot of version %d: %w", s.Version(), encoder.err)
	}
	return nil
}

// A sectionEncoder keeps its first error and then does nothing.
type sectionEncoder struct {
	encoder *gob.Encoder
	err     error
}

func (e *sectionEncoder) encodeValue(value any) {
	if e.err == nil {
		e.err = e.encoder.Encode(value)
	}
}

func encodeSection[T any](encoder *sectionEncoder, batchSize int, values iter.Seq[T]) {
	batch := make([]T, 0, batchSize)
	for value := range values {
		if batch = append(batch, value); len(batch) == batchSize {
			encoder.encodeValue(batch)
			batch = batch[:0]
		}
	}
	if len(batch) > 0 {
		encoder.encodeValue(batch)
	}
	encoder.encodeValue(batch[:0])
}

// DecodeSnapshot reads what Snapshot.Encode wrote and rebuilds the indexes. It may read past the end of
// the snapshot unless reader is an io.ByteReader.
func DecodeSnapshot(reader io.Reader) (*State, error) {
	state := NewState()
	if err := state.loadSnapshot(reader); err != nil {
		return nil, fmt.Errorf("decode intent snapshot: %w", err)
	}
	return state, nil
}

func (s *State) loadSnapshot(reader io.Reader) error {
	prefix := make([]byte, len(snapshotMagic)+1)
	if _, err := io.ReadFull(reader, prefix); err != nil {
		return err
	}
	if magic := string(prefix[:len(snapshotMagic)]); magic != snapshotMagic {
		return fmt.Errorf("magic %q, expected %q", magic, snapshotMagic)
	}
	if formatVersion := prefix[len(snapshotMagic)]; formatVersion != snapshotFormatVersion {
		return fmt.Errorf("format version %d, expected %d", formatVersion, snapshotFormatVersion)
	}
	decoder := &sectionDecoder{decoder: gob.NewDecoder(reader)}
	var header snapshotHeader
	if err := decoder.decoder.Decode(&header); err != nil {
		return err
	}
	if level := header.Metadata.FeatureLevel; level > MaxFeatureLevel {
		return fmt.Errorf("feature level %d, expected at most %d", level, MaxFeatureLevel)
	}
	stored := header.Metadata
	s.metadata = metadata{Version: stored.Version, LastID: stored.LastID, FeatureLevel: stored.FeatureLevel, Restores: stored.Restores}
	s.history.symbols = header.HistorySymbols

	s.loadRecords(decoder)
	s.changedSpanKeys = nil
	decodeSection(decoder, s.spans.addInterval)
	decodeSection(decoder, s.spans.addInterval)
	decodeSection(decoder, func(chunk historyChunk) { s.history.chunks = append(s.history.chunks, chunk) })
	var idempotencyChunks []idempotencyChunk
	decodeSection(decoder, func(chunk idempotencyChunk) { idempotencyChunks = append(idempotencyChunks, chunk) })
	s.idempotency = newIdempotencyStore(idempotencyChunks)
	var hashes []byte
	if decoder.err == nil && s.HasLevel(Level2) {
		decoder.err = decoder.decoder.Decode(&hashes)
	}
	if decoder.err == nil {
		s.hashChain, decoder.err = DecodeHashChain(s.Version(), hashes)
	}
	return decoder.err
}

// loadRecords inserts each record after checking the conditions that its replace method relies on.
func (s *State) loadRecords(decoder *sectionDecoder) {
	hasNetwork := func(id uint64) bool { return s.networksByID[id] != nil }
	decodeSection(decoder, func(host *Host) { s.replaceHost(nil, host) })
	decodeSection(decoder, func(tenant *Tenant) { s.replaceTenant(nil, tenant) })
	decodeRecords(decoder, s.replaceNetwork, func(network *Network) bool {
		return s.tenantsByID[network.TenantID] != nil && len(network.CIDRs) == 1 && network.CIDRs[0].Addr().Is4()
	})
	decodeRecords(decoder, s.replacePort, func(port *Port) bool {
		return hasNetwork(port.NetworkID) && len(port.Addresses) > 0 &&
			!slices.ContainsFunc(port.Addresses, func(address netip.Addr) bool { return !address.Is4() }) &&
			!slices.ContainsFunc(port.ListHostIDs(), func(id uint64) bool { return s.hostsByID[id] == nil })
	})
	decodeRecords(decoder, s.replaceRule, func(rule *Rule) bool { return hasNetwork(rule.NetworkID) })
	decodeRecords(decoder, s.replacePeering, func(peering *Peering) bool {
		return hasNetwork(peering.AID) && (hasNetwork(peering.BID) || !peering.Active)
	})
	decodeRecords(decoder, s.replaceToken, func(token *Token) bool {
		return token.TenantID == 0 || s.tenantsByID[token.TenantID] != nil
	})
}

// A sectionDecoder keeps its first error and then does nothing.
type sectionDecoder struct {
	decoder *gob.Decoder
	err     error
}

func decodeSection[T any](decoder *sectionDecoder, load func(T)) {
	for decoder.err == nil {
		var batch []T
		if decoder.err = decoder.decoder.Decode(&batch); decoder.err != nil || len(batch) == 0 {
			return
		}
		for _, value := range batch {
			load(value)
		}
	}
}

func decodeRecords[R any](decoder *sectionDecoder, replace func(previous, next *R), isValid func(*R) bool) {
	decodeSection(decoder, func(record *R) {
		if isValid(record) {
			replace(nil, record)
		} else {
			decoder.err = fmt.Errorf("inconsistent record %T%+v", *record, *record)
		}
	})
}

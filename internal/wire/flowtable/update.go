package flowtable

import (
	"encoding/binary"
	"fmt"
)

// An encoded update is a sequence of instructions, each an opcode and one
// operand. It starts with an instruction that names its segment, so the
// concatenation of updates is a valid sequence too.
const (
	opcodeSelectSegment = iota // Network id. Creates the segment if it is absent.
	opcodeRemoveSegment        // Network id.
	opcodePutEntry             // Length-prefixed entry, for the selected segment.
	opcodeDeleteEntry          // Key, for the selected segment.
)

// An instruction is an opcode and the one operand that belongs to it.
type instruction struct {
	opcode    uint64
	networkID uint64
	entry     Entry
	key       Key
}

func (d *decoder) readInstruction() instruction {
	decoded := instruction{opcode: d.readUvarint()}
	switch decoded.opcode {
	case opcodeSelectSegment, opcodeRemoveSegment:
		decoded.networkID = d.readUvarint()
	case opcodePutEntry:
		decoded.entry = Entry(d.readString())
	case opcodeDeleteEntry:
		decoded.key = d.readKey()
	}
	return decoded
}

// CountEntries returns the number of entries that a concatenation of Update.Encoded values puts or deletes.
func CountEntries(updates []byte) (entryCount int) {
	for input := (decoder{input: string(updates)}); input.input != "" && input.failure == ""; {
		if opcode := input.readInstruction().opcode; opcode == opcodePutEntry || opcode == opcodeDeleteEntry {
			entryCount++
		}
	}
	return entryCount
}

// An Update is an encoded change to one segment.
type Update struct {
	NetworkID uint64
	// Encoded is shared and read-only. It is empty if nothing changes.
	Encoded []byte
	// DigestChange is what the update adds to the digest of a table.
	DigestChange Digest
	// EntryCount is the number of entries that the update puts or deletes.
	EntryCount int
}

// A Delta takes a table from BaseVersion to Version.
type Delta struct {
	BaseVersion, Version uint64
	// Digest is that of the resulting table.
	Digest Digest
	// Updates is a concatenation of Update.Encoded values, applied in order.
	Updates []byte
}

type updateEncoder struct {
	networkID  uint64
	buffer     []byte
	entryCount int
}

func (e *updateEncoder) addOpcode(opcode byte) {
	if e.buffer == nil {
		e.buffer = make([]byte, 0, typicalEntrySize)
	}
	if e.entryCount == 0 {
		e.buffer = append(e.buffer, opcodeSelectSegment)
		e.buffer = binary.AppendUvarint(e.buffer, e.networkID)
	}
	e.entryCount++
	e.buffer = append(e.buffer, opcode)
}

func (e *updateEncoder) addPut(entry Entry) {
	e.addOpcode(opcodePutEntry)
	e.buffer = appendString(e.buffer, entry)
}

func (e *updateEncoder) addDelete(key Key) {
	e.addOpcode(opcodeDeleteEntry)
	e.buffer = appendKey(e.buffer, key)
}

func (e *updateEncoder) finish(digestChange Digest) Update {
	encoded := e.buffer[:len(e.buffer):len(e.buffer)] // An append by one user must not reach another.
	return Update{NetworkID: e.networkID, Encoded: encoded, DigestChange: digestChange, EntryCount: e.entryCount}
}

// MinCachedSegmentSize is the size from which a segment's encoding is worth keeping. Keeping all would double the memory of segments.
const MinCachedSegmentSize = 32 << 10

// EncodeAddition returns the update that installs the segment on a switch that
// lacks it. The result is cached for a large segment.
func (s *EntrySet) EncodeAddition() Update {
	if s.size < MinCachedSegmentSize {
		return s.encodeEntries()
	}
	if cached := s.addition.Load(); cached != nil {
		return *cached
	}
	update := s.encodeEntries()
	s.addition.Store(&update)
	return update
}

func (s *EntrySet) encodeEntries() Update {
	encoder := updateEncoder{networkID: s.networkID, buffer: make([]byte, 0, s.estimateEncodedSize())}
	for entry := range s.All() {
		encoder.addPut(entry)
	}
	return encoder.finish(s.digest)
}

// estimateEncodedSize bounds the result of encodeEntries. An entry's length takes one byte, and at most one more per 128 bytes.
func (s *EntrySet) estimateEncodedSize() int {
	return 1 + binary.MaxVarintLen64 + 2*s.Len() + s.size + s.size/128
}

// EncodeRemoval returns the update that removes the segment from a switch that holds s.
func (s *EntrySet) EncodeRemoval() Update {
	return EncodeRemoval(SegmentDigest{NetworkID: s.networkID, Digest: s.digest})
}

// EncodeRemoval returns the update that removes a segment that a switch reported.
func EncodeRemoval(segment SegmentDigest) Update {
	encoder := updateEncoder{networkID: segment.NetworkID, buffer: binary.AppendUvarint([]byte{opcodeRemoveSegment}, segment.NetworkID)}
	return encoder.finish(Digest{}.Subtract(segment.Digest))
}

// shortHashSize is the size in bytes of the hashes that a resync compares. The
// full digest still verifies the result.
const shortHashSize = 8

func (s *EntrySet) appendShortHash(buffer []byte, entry Entry) []byte {
	return binary.LittleEndian.AppendUint64(buffer, hashEntry(s.networkID, entry).Low)
}

// EncodeEntryHashes returns the key and a hash of every entry, for EncodeDifference.
func (s *EntrySet) EncodeEntryHashes() []byte {
	buffer := make([]byte, 0, s.Len()*(shortHashSize+4))
	for entry := range s.All() {
		buffer = s.appendShortHash(appendKey(buffer, entry.Key()), entry)
	}
	return buffer
}

// EncodeDifference returns the update that turns the segment described by
// entryHashes into s. Its DigestChange is zero, because the hashes are truncated.
func (s *EntrySet) EncodeDifference(entryHashes []byte) (Update, error) {
	encoder := updateEncoder{networkID: s.networkID}
	reported := entryHashCursor{decoder: decoder{input: string(entryHashes)}}
	reported.advance()
	var hash [shortHashSize]byte
	for entry := range s.All() {
		key := entry.Key()
		for ; reported.isValid() && reported.key.compare(key) < 0; reported.advance() {
			encoder.addDelete(reported.key)
		}
		isReported := reported.isValid() && reported.key == key
		if !isReported || reported.hash != string(s.appendShortHash(hash[:0], entry)) {
			encoder.addPut(entry)
		}
		if isReported {
			reported.advance()
		}
	}
	for ; reported.isValid(); reported.advance() {
		encoder.addDelete(reported.key)
	}
	if err := reported.finish(); err != nil {
		return Update{}, fmt.Errorf("entry hashes of network %d: %w", s.networkID, err)
	}
	return encoder.finish(Digest{}), nil
}

// An entryHashCursor iterates over the result of EncodeEntryHashes.
type entryHashCursor struct {
	decoder
	key  Key
	hash string // Empty at the end of the input and after a failure.
}

func (c *entryHashCursor) isValid() bool { return c.hash != "" }

func (c *entryHashCursor) advance() {
	if c.input == "" {
		c.hash = ""
		return
	}
	key := c.readKey()
	if c.isValid() && key.compare(c.key) <= 0 {
		c.fail("keys are not in ascending order")
	}
	c.key, c.hash = key, c.readBytes(shortHashSize)
}

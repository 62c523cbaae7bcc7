package intent

import (
	"fmt"
	"io"
	"iter"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// An encoded snapshot is snapshotMagic, one byte of format version, and a body. The body of format 2 is a
// storedpb.Snapshot. The container that stores or transfers the snapshot provides the checksum.
const (
	snapshotMagic   = "fabric-intent\n"
	snapshotFormat1 = 1
	snapshotFormat2 = 2
)

// A Snapshot is an immutable copy of a State that shares its memory.
type Snapshot struct {
	version       uint64
	formatVersion byte
	encodeBody    func(io.Writer) error
}

// Snapshot captures the state without copying any record. Later writes copy the B-tree nodes that they change.
func (s *State) Snapshot() *Snapshot {
	if !s.HasLevel(Level2) {
		return &Snapshot{s.Version(), snapshotFormat1, s.captureFormat1()}
	}
	captured := s.captureSections()
	return &Snapshot{s.Version(), snapshotFormat2, func(writer io.Writer) error { return encodeSections(writer, captured) }}
}

// captureSections returns a list that is parallel to snapshotSections.
func (s *State) captureSections() []iter.Seq[record.Message] {
	captured := make([]iter.Seq[record.Message], len(snapshotSections))
	_ = collection.RunParallel(len(captured), func(index int) error { // The applier waits, and several sections visit every tenant or network.
		captured[index] = snapshotSections[index].capture(s)
		return nil
	})
	return captured
}

// Version returns the version of the captured state.
func (s *Snapshot) Version() uint64 { return s.version }

// Encode writes the snapshot in the format of its feature level. It may run concurrently with any method of the State.
func (s *Snapshot) Encode(writer io.Writer) error {
	_, err := writer.Write(append([]byte(snapshotMagic), s.formatVersion))
	if err == nil {
		err = s.encodeBody(writer)
	}
	if err != nil {
		return fmt.Errorf("encode intent snapshot of version %d: %w", s.version, err)
	}
	return nil
}

// encodeSections writes captured, which is parallel to snapshotSections.
func encodeSections(writer io.Writer, captured []iter.Seq[record.Message]) error {
	const flushSize = 64 << 10
	var buffer []byte
	for index, messages := range captured {
		for message := range messages {
			buffer = appendElement(buffer, snapshotSections[index].number, message)
			if len(buffer) < flushSize {
				continue
			}
			if _, err := writer.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
	}
	_, err := writer.Write(appendElement(buffer, endSectionNumber, &storedpb.End{}))
	return err
}

// DecodeSnapshot reads a snapshot of any format, applies the encoded increments that continue it, and rebuilds the indexes. It may
// read past the end of the snapshot.
func DecodeSnapshot(reader io.Reader, increments ...[]byte) (*State, error) {
	state, err := decodeAnyFormat(reader, increments)
	if err != nil {
		return nil, fmt.Errorf("decode intent snapshot: %w", err)
	}
	return state, nil
}

func decodeAnyFormat(reader io.Reader, increments [][]byte) (*State, error) {
	prefix := make([]byte, len(snapshotMagic)+1)
	if _, err := io.ReadFull(reader, prefix); err != nil {
		return nil, err
	}
	if magic := string(prefix[:len(snapshotMagic)]); magic != snapshotMagic {
		return nil, fmt.Errorf("magic %q, expected %q", magic, snapshotMagic)
	}
	switch formatVersion := prefix[len(snapshotMagic)]; {
	case formatVersion == snapshotFormat2:
		return decodeSections(reader, increments)
	case formatVersion != snapshotFormat1:
		return nil, fmt.Errorf("format version %d, expected %d to %d", formatVersion, snapshotFormat1, snapshotFormat2)
	case len(increments) > 0:
		return nil, fmt.Errorf("format version %d has no increments", formatVersion)
	default:
		return decodeFormat1(reader)
	}
}

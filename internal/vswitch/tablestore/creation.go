package tablestore

import (
	"encoding/binary"
	"io"
	"os"

	"norvale.example/fabric/internal/platform/durable"
)

// maxUnsyncedSize bounds the data of a new file behind which the sync of a delta can queue.
const maxUnsyncedSize = 16 << 20

// A pendingFile is a store file that has not yet replaced the current one.
type pendingFile struct {
	file *os.File
	ring
	unsyncedSize int
}

// WriteAt implements io.WriterAt.
func (p *pendingFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := p.file.WriteAt(data, offset)
	p.unsyncedSize += count
	if err == nil && p.unsyncedSize >= maxUnsyncedSize {
		p.unsyncedSize = 0
		err = durable.SyncData(p.file)
	}
	return count, err
}

// replaceFile creates a file that starts with snapshot, and calls finish after the large writes.
// It needs s.mutex only from the return of finish on.
func (s *Store) replaceFile(snapshot *record, finish func(*pendingFile) error) error {
	pending := &pendingFile{ring: ring{sectorCount: s.countRingSectors(snapshot.countSectors())}}
	err := durable.ReplaceFile(s.path, 0o600, func(file *os.File) error {
		pending.file = file
		if err := writeRecord(pending, &pending.ring, snapshot, nil); err != nil {
			return err
		}
		if err := writeUnusedSectors(pending, pending.ring); err != nil {
			return err
		}
		if err := finish(pending); err != nil {
			return err
		}
		return s.writeHeader(pending)
	})
	if err != nil {
		return err
	}
	if replaced := s.file; replaced != nil {
		s.goroutines.Go(func() { replaced.Close() }) // That frees its blocks, which takes long for a large file.
	}
	return s.openFile(pending.ring)
}

func (s *Store) writeHeader(pending *pendingFile) error {
	header, err := s.buildHeader(pending.file, pending.sectorCount)
	if err != nil {
		return err
	}
	sector := make([]byte, sectorSize)
	if _, err := binary.Encode(sector[checksumSize:], binary.LittleEndian, header); err != nil {
		return err
	}
	return writeSectors(pending, sector, 0)
}

func writeUnusedSectors(file io.WriterAt, created ring) (err error) {
	const batchSectorCount = 128
	unused := make([]byte, batchSectorCount*sectorSize)
	for position := created.endPosition; position < created.sectorCount && err == nil; position += batchSectorCount {
		err = writeSectors(file, unused[:min(batchSectorCount, created.sectorCount-position)*sectorSize], created.getSectorIndex(position))
	}
	return err
}

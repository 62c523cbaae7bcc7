package tablestore

import (
	"encoding/binary"
	"os"

	"norvale.example/fabric/internal/platform/durable"
)

// replaceFile creates a file whose ring is sized for a snapshot of snapshotSectorCount sectors. It calls getSnapshot
// after it has written the unused sectors, and needs s.mutex only from then on. The snapshot may have become longer.
func (s *Store) replaceFile(snapshotSectorCount uint64, getSnapshot func(*os.File) (*record, error)) error {
	created := ring{sectorCount: max(minRingSectorCount, snapshotSectorCount*newRingFactor), endPosition: snapshotSectorCount}
	err := durable.ReplaceFile(s.path, 0o600, func(file *os.File) error {
		if err := writeUnusedSectors(file, created); err != nil {
			return err
		}
		snapshot, err := getSnapshot(file)
		if err != nil {
			return err
		}
		created.endPosition = snapshot.countSectors()
		return s.writeHeaderAndSnapshot(file, created.sectorCount, snapshot)
	})
	if err != nil {
		return err
	}
	s.closeFile()
	if err := s.openFile(); err != nil {
		return err
	}
	s.ring = created
	return nil
}

func writeUnusedSectors(file *os.File, created ring) (err error) {
	const batchSectorCount = 64
	unused := make([]byte, batchSectorCount*sectorSize)
	for position := created.endPosition; position < created.sectorCount && err == nil; position += batchSectorCount {
		err = writeSectors(file, unused[:min(batchSectorCount, created.sectorCount-position)*sectorSize], created.getSectorIndex(position))
	}
	return err
}

func (s *Store) writeHeaderAndSnapshot(file *os.File, ringSectorCount uint64, snapshot *record) error {
	header, err := s.buildHeader(file, ringSectorCount)
	if err != nil {
		return err
	}
	headerSector := make([]byte, sectorSize)
	if _, err := binary.Encode(headerSector[checksumSize:], binary.LittleEndian, header); err != nil {
		return err
	}
	return writeSectors(file, appendSectors(headerSector, snapshot.encode(), 0), 0)
}

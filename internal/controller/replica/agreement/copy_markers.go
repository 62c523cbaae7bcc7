package agreement

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
)

const copyMarkerFormat = "disputed-copy-%d-%d-%x"

// A copyMarker is a file that says that recipient requested a snapshot while this replica's state at index of the
// log of clusterID was disputed. Only the source stores it, because each of its summaries names its copies.
type copyMarker struct {
	clusterID, index uint64
	recipient        string
}

// getPath hashes recipient, which may be too long for a file name. The file contains it.
func (c copyMarker) getPath(directory string) string {
	return filepath.Join(directory, fmt.Sprintf(copyMarkerFormat, c.clusterID, c.index, sha256.Sum256([]byte(c.recipient))))
}

func (m *Monitor) loadCopyMarkers() error {
	directory := m.config.Directory
	files, err := os.ReadDir(directory)
	if err != nil && !os.IsNotExist(err) {
		return err
	}
	for _, file := range files {
		var marker copyMarker
		if _, err := fmt.Sscanf(file.Name(), copyMarkerFormat, &marker.clusterID, &marker.index, new([]byte)); err != nil {
			continue
		}
		path := filepath.Join(directory, file.Name())
		recipient, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if marker.recipient = string(recipient); marker.getPath(directory) == path { // Otherwise its write was interrupted.
			m.addCopyMarker(marker)
		}
	}
	return nil
}

func (m *Monitor) addCopyMarker(marker copyMarker) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.copySources[marker.recipient] = m.config.Peers.Name()
	m.copyMarkers[marker] = true
}

// GetCopySource returns the disputed replica from which replicaName has fetched a snapshot, or "".
func (m *Monitor) GetCopySource(replicaName string) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.copySources[replicaName]
}

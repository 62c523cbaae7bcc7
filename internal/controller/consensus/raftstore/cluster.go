package raftstore

import (
	"fmt"
	"os"
	"path/filepath"
)

// clusterMarkerFormat names an empty file, which needs no data block, after the cluster id and the epoch of the state.
const clusterMarkerFormat = "cluster-%d-%d"

// writeClusterMarker lets the log be attributed to its cluster without the snapshot. The caller syncs statePath.
func writeClusterMarker(statePath string, header Header) error {
	return os.WriteFile(filepath.Join(statePath, fmt.Sprintf(clusterMarkerFormat, header.ClusterID, header.Epoch)), nil, 0o600)
}

// readClusterMarker sets only ClusterID and Epoch. A state that only earlier releases have opened has no marker.
func readClusterMarker(statePath string) (header Header, found bool) {
	files, _ := os.ReadDir(statePath) // The caller then reports the error of the snapshot.
	for _, file := range files {
		if _, err := fmt.Sscanf(file.Name(), clusterMarkerFormat, &header.ClusterID, &header.Epoch); err == nil {
			return header, true
		}
	}
	return Header{}, false
}

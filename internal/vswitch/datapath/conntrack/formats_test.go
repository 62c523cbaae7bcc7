package conntrack

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil/fixtures"
)

func TestConnectionFileOfEachRelease(t *testing.T) {
	fixtures.RunForEachVersion(t, checkReleasedConnectionFile)
}

func checkReleasedConnectionFile(t *testing.T, formatVersion int) {
	path := filepath.Join(fixtures.ExtractFiles(t, formatVersion), "switch", "connections")
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	// Open resets the file of another boot.
	bootID, err := os.ReadFile(bootIDPath)
	require.NoError(t, err)
	copy(contents[len("fabric-conntrack 1 "):], bootID)
	require.NoError(t, os.WriteFile(path, contents, 0o600))

	var clusterID uint64
	if formatVersion >= 2 {
		clusterID = binary.BigEndian.Uint64(contents[len("fabric-conntrack 2 ")+len(bootID):])
	}
	table := Open(Config{Path: path, ClusterID: clusterID, Capacity: 2048, PortLimit: 2048})
	require.NoError(t, table.CheckFile())
	defer table.Close()
	var actual []string
	var lifetimes []Seconds
	for entry := range table.Scan(0, 0) {
		actual = append(actual, fmt.Sprintf("%d>%d %d %s:%d>%s:%d %s", entry.SourcePortID, entry.DestinationPortID, entry.Protocol,
			entry.SourceIP.ToAddr(), entry.SourcePort, entry.DestinationIP.ToAddr(), entry.DestinationPort, entry.GetState()))
		lifetimes = append(lifetimes, entry.ExpiresIn)
	}
	require.Equal(t, []string{
		"9>10 6 10.0.0.10:40000>10.0.0.11:443 established",
		"9>10 17 10.0.0.10:40001>10.0.0.11:53 unreplied",
		"9>10 1 10.0.0.10:7>10.0.0.11:7 unreplied",
	}, actual)
	assert.Equal(t, Seconds(24*60*60-120), lifetimes[0]-lifetimes[1])
}

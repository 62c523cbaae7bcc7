package backup

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/pki"
)

func encodeBackup(t testing.TB) []byte {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	state := intent.NewState()
	operation := client.Operation{Type: client.OperationTenantCreate, Tenant: "acme"}
	_, err = state.Apply(&intent.Command{Actor: intent.SystemActor, Time: time.Now(), Operations: []client.Operation{operation}})
	require.NoError(t, err)
	var encoded bytes.Buffer
	require.NoError(t, Write(&encoded, Manifest{CreatedAt: time.Now()}, authority, state.Snapshot(), nil))
	return encoded.Bytes()
}

func saveBytes(path string, encoded []byte) (Manifest, error) {
	return Save(path, func(file io.Writer) error {
		_, err := file.Write(encoded)
		return err
	})
}

func TestSaveKeepsPreviousBackupAfterInvalidDownload(t *testing.T) {
	path, encoded := filepath.Join(t.TempDir(), "backup.zip"), encodeBackup(t)
	manifest, err := saveBytes(path, encoded)
	require.NoError(t, err)
	require.EqualValues(t, 1, manifest.Version)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())

	invalidDownloads := [][]byte{nil, encoded[:len(encoded)-1]}
	for _, name := range []string{manifestName, certificateName, keyName, stateName} {
		damaged := bytes.Clone(encoded)
		// In the central directory, a file's checksum is 30 bytes before its name.
		damaged[bytes.LastIndex(damaged, []byte(name))-30] ^= 1
		invalidDownloads = append(invalidDownloads, damaged)
	}
	for index, download := range invalidDownloads {
		_, err := saveBytes(path, download)
		require.Error(t, err, "download %d", index)
	}
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, encoded, actual)
}

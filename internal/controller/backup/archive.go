// Package backup reads and writes backups of the intent database.
//
// A backup is a ZIP archive with manifest.json, the certificate authority (ca.pem, ca-key.pem), the state at one version
// (intent.snapshot) and, from 0.4.0, the usage records (usage.records).
// It holds the authority so that hosts and clients keep
// their certificates after a restore, and must therefore be kept as secret as the authority's key.
package backup

import (
	"archive/zip"
	"bufio"
	"bytes"
	"compress/flate"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"norvale.example/fabric/internal/controller/consensus/membership"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/wire/pki"
)

const (
	formatVersion = 1
	zipSignature  = "PK\x03\x04"

	manifestName    = "manifest.json"
	certificateName = "ca.pem"
	keyName         = "ca-key.pem"
	stateName       = "intent.snapshot"
	usageName       = "usage.records"
)

// A Manifest describes a backup.
type Manifest struct {
	FormatVersion int       `json:"format_version"`
	CreatedAt     time.Time `json:"created_at"`
	// Version is the last version that the backup contains.
	Version uint64 `json:"version"`
	// Members are the replicas that a restore supersedes.
	Members []membership.Member `json:"members"`
	// HighestEpoch is the version of the highest restore that the replica had heard of. It exceeds Version if that superseded it.
	HighestEpoch uint64 `json:"highest_epoch,omitzero"`
}

// An Archive is a decoded backup.
type Archive struct {
	Manifest
	Authority *pki.Authority
	State     *intent.State
	// Usage is what the writeUsage of Write has written.
	Usage []byte
}

// Write streams a backup of snapshot. It sets the FormatVersion and Version of manifest. writeUsage may be nil.
func Write(destination io.Writer, manifest Manifest, authority *pki.Authority, snapshot *intent.Snapshot, writeUsage func(io.Writer) error) error {
	manifest.FormatVersion, manifest.Version = formatVersion, snapshot.Version()
	writeBytes := func(data []byte) func(io.Writer) error {
		return func(file io.Writer) error {
			_, err := file.Write(data)
			return err
		}
	}
	if writeUsage == nil {
		writeUsage = writeBytes(nil)
	}
	archive := zip.NewWriter(destination)
	// A serving replica does this work, so speed matters more than size.
	archive.RegisterCompressor(zip.Deflate, func(output io.Writer) (io.WriteCloser, error) {
		return flate.NewWriter(output, flate.BestSpeed)
	})
	for _, entry := range []struct {
		name  string
		write func(io.Writer) error
	}{
		{manifestName, func(file io.Writer) error { return json.NewEncoder(file).Encode(manifest) }},
		{certificateName, writeBytes(authority.CertificatePEM())},
		{keyName, writeBytes(authority.KeyPEM())},
		{stateName, snapshot.Encode},
		{usageName, writeUsage},
	} {
		header := &zip.FileHeader{Name: entry.name, Method: zip.Deflate, Modified: manifest.CreatedAt}
		header.SetMode(0o600)
		file, err := archive.CreateHeader(header)
		if err == nil {
			err = entry.write(file)
		}
		if err != nil {
			return fmt.Errorf("write %s: %w", entry.name, err)
		}
	}
	return archive.Close()
}

// Save stores the backup that download produces at path. A wrong checksum leaves path unchanged.
func Save(path string, download func(io.Writer) error) (manifest Manifest, err error) {
	err = durable.ReplaceFile(path, 0o600, func(file *os.File) error {
		if err := download(file); err != nil {
			return err
		}
		archive, err := readArchive(file.Name(), false)
		manifest = archive.Manifest
		return err
	})
	return manifest, err
}

// Read decodes the backup at path, or on standard input if path is "-", and verifies the checksum of each part.
func Read(path string) (Archive, error) { return readArchive(path, true) }

func readArchive(path string, decodesState bool) (archive Archive, err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return Archive{}, fmt.Errorf("read backup: %w", err)
		}
		defer file.Close()
	}
	files, err := openZIP(file)
	if err == nil {
		err = archive.readMetadata(files)
	}
	if err == nil {
		err = archive.readState(files, decodesState)
	}
	if err == nil {
		if archive.Usage, err = fs.ReadFile(files, usageName); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	if err != nil {
		return Archive{}, fmt.Errorf("read backup %s: %w", path, err)
	}
	return archive, nil
}

// openZIP reads a pipe or a device into memory, because the directory of an archive is at its end.
func openZIP(file *os.File) (*zip.Reader, error) {
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return zip.NewReader(file, info.Size())
	}
	stream := bufio.NewReader(file)
	// Other content, such as that of a disk, might not fit in memory.
	if prefix, err := stream.Peek(len(zipSignature)); err == nil && string(prefix) != zipSignature {
		return nil, zip.ErrFormat
	}
	content, err := io.ReadAll(stream)
	if err != nil {
		return nil, err
	}
	return zip.NewReader(bytes.NewReader(content), int64(len(content)))
}

func (a *Archive) readMetadata(files fs.FS) error {
	manifest, err := fs.ReadFile(files, manifestName)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(manifest, &a.Manifest); err != nil {
		return fmt.Errorf("%s: %w", manifestName, err)
	}
	if a.FormatVersion != formatVersion {
		return fmt.Errorf("format_version=%d, expected %d", a.FormatVersion, formatVersion)
	}
	certificate, certificateErr := fs.ReadFile(files, certificateName)
	key, keyErr := fs.ReadFile(files, keyName)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return err
	}
	a.Authority, err = pki.ParseAuthority(certificate, key)
	return err
}

func (a *Archive) readState(files fs.FS, decodesState bool) error {
	file, err := files.Open(stateName)
	if err != nil {
		return err
	}
	defer file.Close()
	if decodesState {
		a.State, err = intent.DecodeSnapshot(bufio.NewReader(file))
	}
	if err == nil {
		// The ZIP reader verifies the checksum at the end of the file.
		_, err = io.Copy(io.Discard, file)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", stateName, err)
	}
	return nil
}

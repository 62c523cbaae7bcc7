// Package recordlog is a checksummed, append-only sequence of records in a Pebble database, keyed by
// sequence number. It is the alternative of journal/log-library.md, and does not detect copies.
package recordlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"norvale.example/fabric/internal/durable"
)

// ErrCorrupt means that data which may have been acknowledged is damaged or missing.
var ErrCorrupt = errors.New("stored data is corrupt")

// A Log is not safe for concurrent use.
type Log struct {
	database     *pebble.DB
	lastSequence uint64
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Create makes an empty log at path.
func Create(directory *durable.Directory, path string) (*Log, error) { return Open(directory, path, nil) }

// Open passes each record of the log at path to visit.
func Open(_ *durable.Directory, path string, visit func(sequence uint64, record []byte) error) (*Log, error) {
	// The newest format stores sync offsets, with which Pebble tells corruption from a torn write.
	database, err := pebble.Open(path, &pebble.Options{FormatMajorVersion: pebble.FormatNewest, Logger: quietLogger{pebble.DefaultLogger}})
	if pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return nil, err
	}
	l := &Log{database: database}
	if err := l.readRecords(visit); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *Log) readRecords(visit func(uint64, []byte) error) error {
	iterator, err := l.database.NewIter(nil)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		l.lastSequence = binary.BigEndian.Uint64(iterator.Key())
		err = visit(l.lastSequence, bytes.Clone(iterator.Value()))
	}
	return errors.Join(err, iterator.Close())
}

// IsCopy is always false: Pebble replaces its files in the background.
func (l *Log) IsCopy() bool { return false }

// LastSequence returns the sequence number of the last record.
func (l *Log) LastSequence() uint64 { return l.lastSequence }

// Append adds record and returns when it is durable.
func (l *Log) Append(record []byte) error {
	l.lastSequence++
	return l.database.Set(encodeKey(l.lastSequence), record, pebble.Sync)
}

// ReleaseSegments deletes the records before sequence. Pebble removes the files itself.
func (l *Log) ReleaseSegments(sequence uint64) ([]string, error) {
	return nil, l.database.DeleteRange(encodeKey(0), encodeKey(sequence), pebble.NoSync)
}

// Close releases the files.
func (l *Log) Close() error { return l.database.Close() }

func encodeKey(sequence uint64) []byte { return binary.BigEndian.AppendUint64(nil, sequence) }

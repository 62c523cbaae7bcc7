//go:build faultinject

package faultinject

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const chunkSize = 16 << 10

var (
	controlDirectory = os.Getenv(DirectoryVariable)
	// appendOffsets maps the image path of each append-only file to the offset of its last changed chunk.
	appendOffsets sync.Map
)

// RecordSync updates the image of the file at path.
func RecordSync(path string) error { return updateImage(path, false) }

// RecordAppendSync is RecordSync for a preallocated file that is only appended to.
func RecordAppendSync(path string) error { return updateImage(path, true) }

// WaitBeforeRead blocks while StopReadingFile exists.
func WaitBeforeRead(ctx context.Context) { waitForRemoval(ctx, StopReadingFile) }

func waitForRemoval(ctx context.Context, name string) {
	for controlDirectory != "" && ctx.Err() == nil {
		if _, err := os.Stat(filepath.Join(controlDirectory, name)); err != nil {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func updateImage(path string, isAppendOnly bool) error {
	if controlDirectory == "" {
		return nil
	}
	waitForRemoval(context.Background(), StallSyncFile)
	imagePath, err := GetImagePath(controlDirectory, path)
	if err != nil {
		return err
	}
	// A partial update of an image is a torn write. A partial first image would lose older data.
	image, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	if errors.Is(err, os.ErrNotExist) && os.MkdirAll(filepath.Dir(imagePath), 0o700) == nil {
		image, err = os.Create(imagePath + ".new")
	}
	if err != nil {
		return err
	}
	defer image.Close()
	var start int64
	previous, isResumed := appendOffsets.Load(imagePath)
	if isResumed = isResumed && isAppendOnly; isResumed {
		start = previous.(int64)
	}
	lastChange, err := copyChangedChunks(image, path, start, isResumed)
	if err != nil {
		return err
	}
	if isAppendOnly {
		appendOffsets.Store(imagePath, lastChange)
	} else {
		appendOffsets.Delete(imagePath)
	}
	return os.Rename(image.Name(), imagePath)
}

// copyChangedChunks makes image equal to the file at path from start on, and returns the offset of the
// last chunk that differed. With stopAtEqual, it stops at the first later chunk that does not differ.
func copyChangedChunks(image *os.File, path string, start int64, stopAtEqual bool) (lastChange int64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	current, synced := make([]byte, chunkSize), make([]byte, chunkSize)
	lastChange, err = start, image.Truncate(info.Size())
	for offset := start; offset < info.Size() && err == nil; offset += chunkSize {
		size := min(chunkSize, info.Size()-offset)
		_, fileErr := file.ReadAt(current[:size], offset)
		_, imageErr := image.ReadAt(synced[:size], offset)
		if err = errors.Join(fileErr, imageErr); err == nil && !bytes.Equal(current[:size], synced[:size]) {
			lastChange = offset
			_, err = image.WriteAt(current[:size], offset)
		} else if stopAtEqual && offset > start {
			break
		}
	}
	return lastChange, err
}

package raftstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"norvale.example/fabric/internal/platform/durable"
)

// minimumEpochPrefix starts the name of an empty file beside state/. The name holds the value, so that a disk without a
// free block can store it.
const minimumEpochPrefix = "minimum-epoch-"

// StoreMinimumEpoch durably records that the replica must never take part in a cluster with a lower epoch.
func StoreMinimumEpoch(directory *durable.Directory, epoch uint64) error {
	file, err := os.OpenFile(filepath.Join(directory.Path(), fmt.Sprint(minimumEpochPrefix, epoch)), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), durable.SyncDirectory(directory.Path()))
}

// LoadMinimumEpoch returns the highest epoch that StoreMinimumEpoch has recorded, or 0.
func LoadMinimumEpoch(directory *durable.Directory) (minimumEpoch uint64, _ error) {
	files, err := os.ReadDir(directory.Path())
	for _, file := range files {
		digits, isMarker := strings.CutPrefix(file.Name(), minimumEpochPrefix)
		if epoch, err := strconv.ParseUint(digits, 10, 64); isMarker && err == nil {
			minimumEpoch = max(minimumEpoch, epoch)
		}
	}
	return minimumEpoch, err
}

// CheckEpoch returns an error if stored state of epoch is superseded, or if that cannot be read.
func CheckEpoch(directory *durable.Directory, epoch uint64) error {
	minimumEpoch, err := LoadMinimumEpoch(directory)
	if minimumEpoch > epoch {
		return NewSupersededError(minimumEpoch)
	}
	return err
}

// NewSupersededError returns the *SuspectError for state that the cluster with epoch has superseded.
func NewSupersededError(epoch uint64) error {
	reason := fmt.Sprintf("superseded by a cluster that was restored from a backup at version %d", epoch)
	return &SuspectError{Reason: reason, MinimumEpoch: epoch}
}

package durable

import (
	"fmt"
	"os"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// GetDirectoryID returns a number that distinguishes the directory at path from its copies. It survives changes of the
// directory's contents and owner, renames, reboots and a block-level copy.
func GetDirectoryID(path string) (uint64, error) {
	directory, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer directory.Close()
	attributes, err := statFile(directory)
	if err != nil {
		return 0, err
	}
	// A copy on another machine can have an equal file handle, so a valid birth time has precedence.
	if firstBirthTime := preserveBirthTime(directory, attributes.Btime); !isBirthTimeValid(attributes) {
		attributes.Btime = firstBirthTime
	}
	return xxh3.HashString(fmt.Sprint(attributes.Ino, attributes.Btime.Sec, attributes.Btime.Nsec)), nil
}

// GetBirthTime returns when path was created, or the zero time if that is unknown or impossible. No copy can preserve it.
func GetBirthTime(path string) time.Time {
	var attributes unix.Statx_t
	err := callStatx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_CTIME, &attributes)
	if err != nil || attributes.Mask&unix.STATX_BTIME == 0 || !isBirthTimeValid(attributes) {
		return time.Time{}
	}
	return time.Unix(attributes.Btime.Sec, int64(attributes.Btime.Nsec))
}

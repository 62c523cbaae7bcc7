package durable

import (
	"fmt"
	"os"

	"github.com/zeebo/xxh3"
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
	return xxh3.HashString(fmt.Sprint(attributes.Ino, attributes.Btime.Sec, attributes.Btime.Nsec)), nil
}

package durable

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
)

// A PathChecker checks the path of an open file with one system call. It remembers the file's device and inode number, which
// neither change nor pass to another file while it is open. The zero value is ready, and safe for concurrent use.
type PathChecker struct{ last atomic.Pointer[openedFile] }

type openedFile struct {
	file       *os.File
	attributes os.FileInfo
}

// CheckPath returns ErrDetached if the path by which file was opened no longer leads to it.
func (c *PathChecker) CheckPath(file *os.File) error {
	opened := c.last.Load()
	if opened == nil || opened.file != file {
		attributes, err := file.Stat()
		if err != nil {
			return err
		}
		opened = &openedFile{file, attributes}
		c.last.Store(opened)
	}
	named, err := os.Stat(file.Name())
	if errors.Is(err, os.ErrNotExist) || (err == nil && !os.SameFile(opened.attributes, named)) {
		return fmt.Errorf("%s: %w", file.Name(), ErrDetached)
	}
	return err
}

package linux

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// SectorSize is the alignment of a DirectWriter's offsets and lengths.
	SectorSize = 512
	// MaxWriteSize is the size of a DirectWriter's buffer.
	MaxWriteSize = 4096

	// The constants and structures of <linux/aio_abi.h>, on little-endian machines.
	iocbCommandWrite = 1
	iocbFlagEventFD  = 1
)

type iocb struct {
	_                      uint64
	_, writeFlags          uint32
	command, _             uint16
	fd                     uint32
	buffer, length, offset uint64
	_                      uint64
	flags, eventFD         uint32
}

type ioEvent struct {
	_, _      uint64
	result, _ int64
}

// A DirectWriter durably overwrites allocated sectors of a file by asynchronous
// direct I/O. No thread waits for the disk. It is not safe for concurrent use.
type DirectWriter struct {
	context    uintptr
	buffer     []byte // Page-aligned.
	file       *os.File
	completion counterFile
	request    iocb
	requests   [1]*iocb
}

// OpenDirectWriter opens the file at path. It fails unless the kernel reports
// that the file supports direct I/O of SectorSize bytes.
func OpenDirectWriter(path string) (*DirectWriter, error) {
	writer := new(DirectWriter)
	if err := writer.acquireResources(path); err != nil {
		writer.Close()
		return nil, fmt.Errorf("open %s for direct I/O: %w", path, err)
	}
	return writer, nil
}

func (w *DirectWriter) acquireResources(path string) (err error) {
	var attributes unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_DIOALIGN, &attributes); err != nil {
		return err
	}
	if attributes.Dio_offset_align != SectorSize {
		return errors.ErrUnsupported
	}
	if w.file, err = os.OpenFile(path, os.O_WRONLY|unix.O_DIRECT, 0); err != nil {
		return err
	}
	if w.buffer, err = unix.Mmap(-1, 0, MaxWriteSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
		return err
	}
	eventFD, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return err
	}
	if err := w.completion.adoptDescriptor(eventFD, "eventfd"); err != nil {
		return err
	}
	w.request = iocb{command: iocbCommandWrite, writeFlags: unix.RWF_DSYNC, fd: uint32(w.file.Fd()),
		buffer: uint64(uintptr(unsafe.Pointer(&w.buffer[0]))), flags: iocbFlagEventFD, eventFD: uint32(eventFD)}
	w.requests[0] = &w.request
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		return os.NewSyscallError("io_setup", errno)
	}
	return nil
}

// Close releases the writer.
func (w *DirectWriter) Close() {
	// Each call fails harmlessly for a resource that was never acquired.
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0)
	_, _, _ = unix.Munmap(w.buffer), w.completion.Close(), w.file.Close()
}

// WriteAt returns once data, of at most MaxWriteSize bytes, is durable.
func (w *DirectWriter) WriteAt(data []byte, offset int64) (int, error) {
	w.request.length, w.request.offset = uint64(copy(w.buffer, data)), uint64(offset)
	// io_submit can wait for the file system, and a raw call that waits stalls every goroutine at the next garbage collection.
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&w.requests))); errno != 0 {
		return 0, &os.PathError{Op: "io_submit", Path: w.file.Name(), Err: errno}
	}
	if err := w.completion.waitForEvent(); err != nil {
		return 0, err
	}
	var event ioEvent
	_, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	if event.result < 0 {
		errno = syscall.Errno(-event.result)
	}
	switch {
	case errno != 0:
		return 0, &os.PathError{Op: "write", Path: w.file.Name(), Err: errno}
	case int(event.result) < len(data):
		return int(event.result), io.ErrShortWrite
	default:
		return len(data), nil
	}
}

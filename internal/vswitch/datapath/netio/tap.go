package netio

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/linux"
)

// TAPControlPath is the character device that creates and opens TAP devices.
const TAPControlPath = "/dev/net/tun"

// A TAP is a non-blocking queue of a persistent TAP device. A virtio-net header
// precedes every frame. Checksum offload and TCP segmentation offload are on.
type TAP struct {
	fd int
}

// maxOpenAttemptCount bounds the attempts to attach to a device that another program keeps renaming.
const maxOpenAttemptCount = 10

var errRenamed = errors.New("the device has been renamed")

// OpenTAP attaches to the named device, and creates it if it does not exist. A device that was renamed after ActivateLink gets its name back.
func OpenTAP(name string) (*TAP, error) {
	tap, err := openQueue(name)
	for attempt := 1; errors.Is(err, errRenamed) && attempt < maxOpenAttemptCount; attempt++ {
		links, listErr := ListLinks()
		restoreErr := errors.Join(listErr, links.RestoreNames()) // The error may concern another device.
		if tap, err = openQueue(name); err != nil {
			err = errors.Join(err, restoreErr)
		}
	}
	return tap, err
}

func openQueue(name string) (*TAP, error) {
	fd, err := unix.Open(TAPControlPath, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", TAPControlPath, err)
	}
	if err := attachTAP(fd, name); err != nil {
		_ = unix.Close(fd)
		return nil, fmt.Errorf("attach to TAP device %q: %w", name, err)
	}
	return &TAP{fd}, nil
}

// InheritTAP returns the TAP whose descriptor an earlier process passed on as file, and closes file.
// It gives the device the file's name, and fails if the device was deleted.
func InheritTAP(file *os.File) (*TAP, error) {
	fd, err := takeDescriptor(file)
	if err != nil {
		return nil, err
	}
	tap := &TAP{fd}
	name, err := tap.getCurrentName()
	if err == nil && name != file.Name() {
		err = RestoreLink(tap, file.Name(), 0)
	}
	if err := errors.Join(err, setOwner(fd)); err != nil {
		_ = tap.Close()
		return nil, fmt.Errorf("inherit TAP device %q: %w", file.Name(), err)
	}
	return tap, nil
}

// setOwner keeps other users from attaching to the device while no process holds it.
func setOwner(fd int) error { return unix.IoctlSetInt(fd, unix.TUNSETOWNER, os.Geteuid()) }

func attachTAP(fd int, name string) error {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return err
	}
	if err := unix.IoctlIfreq(fd, unix.TUNGETIFF, request); err != nil {
		return err
	}
	// TUNSETIFF creates a device if the name is free, so only a later check is free of races. Closing fd deletes that device.
	if request.Uint16()&unix.IFF_PERSIST == 0 {
		if err := checkOriginalNameUnused(name); err != nil {
			return err
		}
	}
	if err := unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4); err != nil {
		return err
	}
	if err := setOwner(fd); err != nil {
		return err
	}
	return unix.IoctlSetInt(fd, unix.TUNSETPERSIST, 1)
}

// FD returns the file descriptor, for a Poller.
func (t *TAP) FD() int { return t.fd }

// Close detaches from the device and leaves it in place. No other call may be in progress.
func (t *TAP) Close() error { return unix.Close(t.fd) }

// Read returns the length of the next frame, or 0 if none is queued. It fails if the device was deleted.
func (t *TAP) Read(buffer []byte) (int, error) {
	length, _, errno := syscall.RawSyscall6(unix.SYS_READ, uintptr(t.fd),
		uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	switch errno {
	case 0:
		return int(length), nil
	case unix.EAGAIN:
		return 0, nil
	default:
		return 0, errno
	}
}

// DiscardQueuedFrames empties the queue. It fails if the device was deleted.
func (t *TAP) DiscardQueuedFrames() error {
	var truncated [64]byte
	if length, err := t.Read(truncated[:]); length == 0 {
		return err
	}
	maxFrameCount := tapQueueLength            // The bound is for a guest that keeps sending.
	if link, err := t.findLink(); err == nil { // Read reports a deletion.
		maxFrameCount = max(maxFrameCount, link.Attrs().TxQLen)
	}
	for range maxFrameCount {
		length, err := t.Read(truncated[:])
		if length == 0 {
			return err
		}
	}
	return nil
}

// A TAPBatch holds copies of frames for any TAPs. Consecutive writes find the kernel's code in
// the instruction cache, and need few returns, each of which is mispredicted after a system call.
type TAPBatch struct {
	buffer []byte
	frames []batchedFrame
}

// A batchedFrame follows the previous one in the buffer.
type batchedFrame struct{ fd, end int }

// Add queues the concatenation of header and frame. The TAP must stay open until Flush.
func (b *TAPBatch) Add(tap *TAP, header, frame []byte) {
	b.buffer = append(append(b.buffer, header...), frame...)
	b.frames = append(b.frames, batchedFrame{tap.fd, len(b.buffer)})
}

// Len returns the number of queued frames.
func (b *TAPBatch) Len() int { return len(b.frames) }

// Flush writes the queued frames in order.
func (b *TAPBatch) Flush() (writtenCount, refusedCount int) {
	start := 0
	for _, frame := range b.frames {
		_, _, errno := syscall.RawSyscall6(unix.SYS_WRITE, uintptr(frame.fd),
			uintptr(unsafe.Pointer(&b.buffer[start])), uintptr(frame.end-start), 0, 0, 0)
		if errno == 0 {
			writtenCount++
		} else {
			refusedCount++
		}
		start = frame.end
	}
	b.buffer, b.frames = b.buffer[:0], b.frames[:0]
	return writtenCount, refusedCount
}

// A TAPWriter writes scattered frames to any TAP. It is not safe for concurrent use.
type TAPWriter struct {
	vectors []unix.Iovec
}

// Write writes the concatenation of buffers as one frame, and reports whether the device accepted it.
func (w *TAPWriter) Write(tap *TAP, buffers ...[]byte) bool {
	w.vectors = w.vectors[:0]
	for _, buffer := range buffers {
		w.vectors = append(w.vectors, linux.NewVector(buffer))
	}
	_, _, errno := syscall.RawSyscall6(unix.SYS_WRITEV, uintptr(tap.fd),
		uintptr(unsafe.Pointer(&w.vectors[0])), uintptr(len(w.vectors)), 0, 0, 0)
	return errno == 0
}

package injection

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/faultinject"
)

// A syncCall is struct seccomp_notif: a system call that the kernel has suspended before its execution.
type syncCall struct {
	id          uint64
	threadID, _ uint32
	number      int32
	_           uint32
	_           uint64
	arguments   [6]uint64
}

// A syncResponse is struct seccomp_notif_resp.
type syncResponse struct {
	id    uint64
	_     int64
	_     int32
	flags uint32
}

// An asynchronousRequest is the start of a little-endian struct iocb.
type asynchronousRequest struct {
	_                      [12]byte
	WriteFlags             uint32
	Opcode, _              uint16
	Descriptor             uint32
	Buffer, Length, Offset int64
}

const opcodeWrite = 1 // IOCB_CMD_PWRITE

// ObserveSyncs keeps the images of all processes that the calling thread starts from now on. The kernel reports
// their syncs through a seccomp filter, so the images do not depend on what a daemon claims to have synced.
// The thread must be locked to its goroutine for good.
func ObserveSyncs() error {
	const jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The number of the system call.
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 3},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_IO_SUBMIT, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// Like a real sync, a suspended call is not interrupted by the Go runtime's signals.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return os.NewSyscallError("seccomp", errno)
	}
	go syncListener(listener).serveCalls()
	return nil
}

// A syncListener is the notification descriptor of a seccomp filter.
type syncListener int

func (l syncListener) control(request uintptr, argument unsafe.Pointer) (succeeded bool) {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(l), request, uintptr(argument)); errno != unix.EINTR {
			return errno == 0
		}
	}
}

// serveCalls returns when the last thread with the filter has exited.
func (l syncListener) serveCalls() {
	defer unix.Close(int(l))
	var handlers sync.WaitGroup
	defer handlers.Wait()
	events := []unix.PollFd{{Fd: int32(l), Events: unix.POLLIN}}
	for events[0].Revents&unix.POLLHUP == 0 {
		call := new(syncCall)
		_, err := unix.Poll(events, -1)
		if err == nil && events[0].Revents&unix.POLLIN != 0 && l.control(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(call)) {
			handlers.Go(func() { l.handleCall(call) })
		}
	}
}

// isSuspended is false once the process has been killed.
func (l syncListener) isSuspended(call *syncCall) bool {
	return l.control(unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&call.id))
}

func (l syncListener) handleCall(call *syncCall) {
	if err := l.recordCall(call); err != nil && l.isSuspended(call) && !errors.Is(err, fs.ErrNotExist) {
		slog.Error("a sync is missing from the disk image", "thread_id", call.threadID, "error", err)
	}
	l.control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&syncResponse{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}))
}

func (l syncListener) recordCall(call *syncCall) error {
	environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", call.threadID))
	_, value, isNode := bytes.Cut(environment, []byte(faultinject.DirectoryVariable+"="))
	if !isNode {
		return err
	}
	nodeDirectory := unix.ByteSliceToString(value)
	faultinject.WaitForRemoval(context.Background(), nodeDirectory, stallSyncFile)
	waitForSyncDelay(nodeDirectory)

	descriptor, update := call.arguments[0], copyChanges
	if call.number == unix.SYS_IO_SUBMIT {
		request, data, err := call.readRequest()
		if err != nil || request.Opcode != opcodeWrite || request.WriteFlags&unix.RWF_DSYNC == 0 {
			return err
		}
		descriptor = uint64(request.Descriptor)
		update = func(image, _ *os.File) error {
			_, err := image.WriteAt(data, request.Offset)
			return err
		}
	}
	defer lockImages(nodeDirectory)()
	if !l.isSuspended(call) {
		return nil
	}
	return updateImage(nodeDirectory, fmt.Sprintf("/proc/%d/fd/%d", call.threadID, descriptor), update)
}

// readRequest returns the first request of an io_submit call, and its buffer.
func (call *syncCall) readRequest() (request asynchronousRequest, data []byte, err error) {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", call.threadID))
	if err != nil {
		return request, nil, err
	}
	defer memory.Close()
	readValue := func(address int64, value any) {
		if err == nil {
			err = binary.Read(io.NewSectionReader(memory, address, int64(binary.Size(value))), binary.NativeEndian, value)
		}
	}
	var requestAddress int64
	readValue(int64(call.arguments[2]), &requestAddress)
	readValue(requestAddress, &request)
	data = make([]byte, request.Length)
	readValue(request.Buffer, data)
	return request, data, err
}

package netio

import (
	"iter"
	"unsafe"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/linux"
)

const (
	receiveBatchSize = 16
	// receiveBufferSize fits the largest datagram and the largest GRO message.
	receiveBufferSize = 64 << 10
)

// A Receiver reads batches of datagrams from any Socket. It is not safe for concurrent use.
type Receiver struct {
	buffers      [][receiveBufferSize]byte
	messageCount int
	headers      [receiveBatchSize]linux.MessageHeader
	vectors      [receiveBatchSize]unix.Iovec
	metadata     [receiveBatchSize]linux.MessageMetadata
	tos          uint8
	deviceIndex  int
}

// NewReceiver returns a Receiver whose buffers become resident as they are used.
func NewReceiver() *Receiver {
	r := &Receiver{buffers: linux.AllocateOffHeap[[receiveBufferSize]byte](receiveBatchSize)}
	for index := range r.vectors {
		r.vectors[index] = linux.NewVector(r.buffers[index][:])
	}
	r.resetHeaders(receiveBatchSize)
	return r
}

// Close frees the buffers.
func (r *Receiver) Close() { linux.FreeOffHeap(r.buffers) }

// Receive replaces the current batch with one from socket, and reports whether more datagrams may be queued.
func (r *Receiver) Receive(socket *Socket) (hasMore bool) {
	r.resetHeaders(r.messageCount)
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(socket.fd),
		uintptr(unsafe.Pointer(&r.headers)), receiveBatchSize, 0, 0, 0)
	if errno != 0 {
		// An unconnected socket reports no ICMP errors, so this is an empty queue.
		count = 0
	}
	r.messageCount = int(count)
	return r.messageCount == receiveBatchSize
}

// Datagrams iterates over the current batch. The caller may modify the data, which is valid until the next Receive.
func (r *Receiver) Datagrams() iter.Seq2[Address, []byte] {
	return func(yield func(Address, []byte) bool) {
		for index := range r.messageCount {
			source, data, segmentSize := r.selectMessage(index)
			for ; len(data) > segmentSize; data = data[segmentSize:] {
				if !yield(source, data[:segmentSize]) {
					return
				}
			}
			if !yield(source, data) {
				return
			}
		}
	}
}

// GetTOS returns the DSCP and ECN fields of the datagram that Datagrams yielded last.
func (r *Receiver) GetTOS() uint8 { return r.tos }

// GetDeviceIndex returns the device on which that datagram arrived. It requires ListenOptions.ReportsDevice.
func (r *Receiver) GetDeviceIndex() int { return r.deviceIndex }

func (r *Receiver) selectMessage(index int) (source Address, data []byte, segmentSize int) {
	header, metadata := &r.headers[index], &r.metadata[index]
	data = r.buffers[index][:header.Length]
	segmentSize, r.tos, r.deviceIndex = metadata.ParseControlMessages(header)
	source.IP, source.Port = metadata.GetAddress()
	return source, data, segmentSize
}

func (r *Receiver) resetHeaders(count int) {
	for index := range count {
		r.headers[index] = r.metadata[index].NewReceiveHeader(r.vectors[index : index+1])
	}
}

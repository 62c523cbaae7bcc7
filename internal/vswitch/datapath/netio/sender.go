package netio

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/linux"
)

const (
	// maxDatagramSize is the largest UDP payload over IPv4. It also limits a GSO message.
	maxDatagramSize = 65507
	// maxSegmentCount is UDP_MAX_SEGMENTS of the oldest kernel that has UDP GSO.
	maxSegmentCount = 64
	sendBufferSize  = 256 << 10
	// maxMessageCount bounds the search for a message to extend.
	maxMessageCount = 64
	// priorityTOSMask has the bits of the TOS from which the kernel derives a priority other than the default.
	priorityTOSMask = 0x18
)

// A Sender queues datagrams and sends them with one sendmmsg call per socket.
// Datagrams of equal size, TOS, socket and destination share one UDP GSO message.
// Order is kept per socket and destination. It is not safe for concurrent use.
type Sender struct {
	// OnMessage, if set, is called for each message that Reserve starts. A message is one packet for the qdisc.
	OnMessage func(socketIndex int, destination Address)

	buffer    []byte
	usedSize  int
	queues    []sendQueue
	headers   []linux.MessageHeader
	onFailure func(datagramCount int)
}

type sendQueue struct {
	socket *Socket
	// Elements beyond the length keep their vectors for reuse.
	messages []outgoingMessage
}

type outgoingMessage struct {
	linux.MessageMetadata
	destination  Address
	tos          uint8
	vectors      []unix.Iovec
	segmentSize  int
	segmentCount int
	totalSize    int
	// buffer[lastStart:lastEnd] is the last vector.
	lastStart, lastEnd int
}

// NewSender returns a Sender for sockets. It calls onFailure for datagrams that the kernel refuses.
func NewSender(sockets []*Socket, onFailure func(datagramCount int)) *Sender {
	s := &Sender{buffer: linux.AllocateOffHeap[byte](sendBufferSize), queues: make([]sendQueue, len(sockets)), onFailure: onFailure}
	for index, socket := range sockets {
		s.queues[index].socket = socket
	}
	return s
}

// SetSocket replaces sockets[socketIndex].
func (s *Sender) SetSocket(socketIndex int, socket *Socket) { s.queues[socketIndex].socket = socket }

// Close frees the buffer.
func (s *Sender) Close() { linux.FreeOffHeap(s.buffer) }

// Reserve queues a datagram of 0 < length <= 128 KiB for sockets[socketIndex].
// The caller must fill the returned buffer before its next call to s.
func (s *Sender) Reserve(socketIndex int, destination Address, length int) []byte {
	return s.ReserveWithTOS(socketIndex, destination, 0, length)
}

// ReserveWithTOS is like Reserve, and sets the DSCP and ECN fields of the datagram's IP header to tos.
// The qdisc priority stays the default, which a DSCP other than 0 may ensure by a change of the socket's options.
func (s *Sender) ReserveWithTOS(socketIndex int, destination Address, tos uint8, length int) []byte {
	queue := &s.queues[socketIndex]
	if !s.HasCapacity(socketIndex, length) {
		s.Flush()
	}
	start, end := s.usedSize, s.usedSize+length
	s.usedSize = end
	message := queue.findExtensibleMessage(destination, length)
	if message == nil || message.tos != tos {
		message = queue.addMessage(destination, length)
		message.tos = tos
		if s.OnMessage != nil {
			s.OnMessage(socketIndex, destination)
		}
	}
	if message.segmentCount == 0 || message.lastEnd != start {
		message.vectors = append(message.vectors, unix.Iovec{})
		message.lastStart = start
	}
	message.lastEnd = end
	message.vectors[len(message.vectors)-1] = linux.NewVector(s.buffer[message.lastStart:end])
	message.segmentCount++
	message.totalSize += length
	return s.buffer[start:end:end]
}

// HasCapacity reports whether Reserve would queue a datagram of length bytes without a flush.
func (s *Sender) HasCapacity(socketIndex, length int) bool {
	return s.usedSize+length <= len(s.buffer) && len(s.queues[socketIndex].messages) < maxMessageCount
}

// Flush sends all queued datagrams.
func (s *Sender) Flush() {
	for index := range s.queues {
		if queue := &s.queues[index]; len(queue.messages) > 0 {
			for messages := queue.messages; len(messages) > 0; {
				messages = s.sendMessages(queue.socket, messages)
			}
			queue.messages = queue.messages[:0]
		}
	}
	s.usedSize = 0
}

// sendMessages sends the leading messages that need the same socket options, and returns the others.
// The control message IP_TOS also sets the priority, and the control message SO_PRIORITY needs Linux 6.14.
func (s *Sender) sendMessages(socket *Socket, messages []outgoingMessage) (remaining []outgoingMessage) {
	if messages[0].needsSocketTOS(socket) {
		socket.tos = messages[0].tos
		_ = linux.SetTrafficClass(socket.fd, socket.tos, 0) // It cannot fail on an open socket.
	}
	s.headers = s.headers[:0]
	for index := 0; index < len(messages) && !messages[index].needsSocketTOS(socket); index++ {
		s.headers = append(s.headers, messages[index].buildHeader(socket, messages[index].vectors))
	}
	for index := 0; index < len(s.headers); {
		sentCount, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(socket.fd),
			uintptr(unsafe.Pointer(&s.headers[index])), uintptr(len(s.headers)-index), 0, 0, 0)
		if errno != 0 {
			s.handleRefusal(socket, &messages[index], errno)
			sentCount = 1
		}
		index += int(sentCount)
	}
	return messages[len(s.headers):]
}

func (m *outgoingMessage) needsSocketTOS(socket *Socket) bool {
	return m.tos != socket.tos && m.tos&priorityTOSMask != 0
}

// handleRefusal sends the datagrams of a refused GSO message separately. The kernel refuses GSO if a datagram
// exceeds the path MTU or, before Linux 6.11, without checksum offload. It fragments a single datagram.
func (s *Sender) handleRefusal(socket *Socket, message *outgoingMessage, errno unix.Errno) {
	if message.segmentCount == 1 || errno != unix.EMSGSIZE && errno != unix.EINVAL && errno != unix.EIO {
		s.onFailure(message.segmentCount)
		return
	}
	message.segmentCount = 1
	for index, vector := range message.vectors {
		for datagram := range slices.Chunk(unsafe.Slice(vector.Base, vector.Len), message.segmentSize) {
			message.vectors[index] = linux.NewVector(datagram)
			header := message.buildHeader(socket, message.vectors[index:index+1])
			_, _, errno = unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(socket.fd), uintptr(unsafe.Pointer(&header)), 1, 0, 0, 0)
			if errno != 0 {
				s.onFailure(1)
			}
		}
	}
}

// findExtensibleMessage returns the last message to destination if it can take
// one more segment. Only the final segment of a message may be shorter.
func (q *sendQueue) findExtensibleMessage(destination Address, length int) *outgoingMessage {
	for index := len(q.messages) - 1; index >= 0; index-- {
		message := &q.messages[index]
		if message.destination != destination {
			continue
		}
		if length > message.segmentSize || message.totalSize != message.segmentCount*message.segmentSize ||
			message.segmentCount == maxSegmentCount || message.totalSize+length > maxDatagramSize {
			return nil
		}
		return message
	}
	return nil
}

func (q *sendQueue) addMessage(destination Address, segmentSize int) *outgoingMessage {
	index := len(q.messages)
	if index < cap(q.messages) {
		q.messages = q.messages[:index+1]
	} else {
		q.messages = append(q.messages, outgoingMessage{})
	}
	message := &q.messages[index]
	*message = outgoingMessage{destination: destination, segmentSize: segmentSize, vectors: message.vectors[:0]}
	return message
}

func (m *outgoingMessage) buildHeader(socket *Socket, vectors []unix.Iovec) linux.MessageHeader {
	m.SetAddress(m.destination.IP, m.destination.Port)
	if m.segmentCount == 1 {
		m.SetSegmentSize(0)
	} else {
		m.SetSegmentSize(m.segmentSize)
	}
	if m.tos != socket.tos {
		m.SetTOS(m.tos)
		return m.NewHeaderWithTOS(vectors)
	}
	header := m.NewHeader(vectors)
	if m.segmentCount == 1 {
		header.SetControllen(0)
	}
	return header
}

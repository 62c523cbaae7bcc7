// Package framing delimits messages in a byte stream. A frame is a 4-byte big-endian payload size
// followed by the payload.
package framing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

// HeaderSize is the number of bytes that precede a payload.
const HeaderSize = 4

const (
	ownBufferSize = 512
	// pooledBufferSize holds the largest frame of a switch's delta.
	pooledBufferSize = 65 << 10
)

// pooledBuffers serve the frames that exceed a reader's own buffer. Most connections are idle, so a few of them serve all.
var pooledBuffers = sync.Pool{New: func() any { return new([pooledBufferSize]byte) }}

// ErrTooLarge means that a frame exceeds the reader's limit. The stream is unusable afterwards.
var ErrTooLarge = errors.New("frame too large")

// A Message is a protocol buffer with vtprotobuf's generated methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// AppendHeader starts a frame. The caller appends exactly payloadSize bytes.
func AppendHeader(buffer []byte, payloadSize int) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(payloadSize))
}

// AppendMessage appends one frame that holds message.
func AppendMessage(buffer []byte, message Message) ([]byte, error) {
	size := message.SizeVT()
	buffer = AppendHeader(slices.Grow(buffer, HeaderSize+size), size)
	end := len(buffer) + size
	_, err := message.MarshalToSizedBufferVT(buffer[len(buffer):end])
	return buffer[:end], err
}

// WriteMessage writes one frame that holds message, with one call to writer.
func WriteMessage(writer io.Writer, message Message) error {
	frame, err := AppendMessage(nil, message)
	if err != nil {
		return err
	}
	_, err = writer.Write(frame)
	return err
}

// A Reader splits a stream into frames. It is not safe for concurrent use.
type Reader struct {
	source         io.Reader
	maxPayloadSize int
	buffer         []byte // buffer[start:end] is read from source and not yet returned.
	start, end     int
	ownBuffer      [ownBufferSize]byte
}

// NewReader returns a Reader that refuses payloads above maxPayloadSize bytes.
func NewReader(source io.Reader, maxPayloadSize int) *Reader {
	return &Reader{source: source, maxPayloadSize: maxPayloadSize}
}

// hasFrame reports whether ReadFrame can return without reading from the source.
func (r *Reader) hasFrame() bool { return r.end-r.start >= r.getFrameSize() }

// ReadFrame returns the next payload, which is valid until the next call. It returns io.EOF only
// between frames, and can be called again after a deadline error.
func (r *Reader) ReadFrame() ([]byte, error) {
	var err error
	for {
		frameSize := r.getFrameSize()
		switch {
		case frameSize-HeaderSize > r.maxPayloadSize:
			return nil, fmt.Errorf("%w: size=%d, expected at most %d", ErrTooLarge, frameSize-HeaderSize, r.maxPayloadSize)
		case r.hasFrame():
			payloadStart := r.start + HeaderSize
			r.start += frameSize
			return r.buffer[payloadStart:r.start:r.start], nil
		case errors.Is(err, io.EOF) && r.end > r.start:
			return nil, io.ErrUnexpectedEOF
		case err != nil:
			return nil, err
		}
		r.reserveBuffer(frameSize)
		var count int
		count, err = r.source.Read(r.buffer[r.end:])
		r.end += count
	}
}

// UnreadFrame makes the next ReadFrame repeat payload, which must be the result of the previous one.
func (r *Reader) UnreadFrame(payload []byte) { r.start -= HeaderSize + len(payload) }

// ReleaseFrame invalidates the last payload. It frees that payload's buffer for a caller that may not read again soon.
func (r *Reader) ReleaseFrame() {
	if r.start == r.end {
		r.reserveBuffer(HeaderSize)
	}
}

// getFrameSize returns the size of the next frame, or HeaderSize while its header is incomplete.
func (r *Reader) getFrameSize() int {
	if r.end-r.start < HeaderSize {
		return HeaderSize
	}
	return HeaderSize + int(binary.BigEndian.Uint32(r.buffer[r.start:]))
}

// reserveBuffer moves the partial frame to the start of the smallest kind of buffer that holds frameSize bytes.
func (r *Reader) reserveBuffer(frameSize int) {
	previous, bufferSize := r.buffer, ownBufferSize
	if frameSize > ownBufferSize {
		bufferSize = max(frameSize, pooledBufferSize)
	}
	switch {
	case bufferSize == len(previous) && r.start == 0:
		return
	case bufferSize == len(previous):
	case bufferSize == ownBufferSize:
		r.buffer = r.ownBuffer[:]
	case bufferSize == pooledBufferSize:
		r.buffer = pooledBuffers.Get().(*[pooledBufferSize]byte)[:]
	default:
		r.buffer = make([]byte, bufferSize)
	}
	r.start, r.end = 0, copy(r.buffer, previous[r.start:r.end])
	if len(previous) == pooledBufferSize && bufferSize != pooledBufferSize {
		pooledBuffers.Put((*[pooledBufferSize]byte)(previous))
	}
}

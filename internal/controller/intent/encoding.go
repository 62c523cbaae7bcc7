package intent

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
)

// A storedMessage is a protobuf message of a stored format.
type storedMessage interface {
	proto.Message
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

type messagePointer[M any] interface {
	*M
	storedMessage
}

func appendMessage(buffer []byte, message storedMessage) []byte {
	return appendSizedMessage(buffer, message, message.SizeVT())
}

func appendSizedMessage(buffer []byte, message storedMessage, size int) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, size)[:start+size]
	_, _ = message.MarshalToSizedBufferVT(buffer[start:]) // Only a missing required field fails, and proto3 has none.
	return buffer
}

// decodeMessage rejects an unknown field, because a replica that dropped it would diverge from the others.
func decodeMessage[M any, P messagePointer[M]](encoded []byte) (P, error) {
	message := P(new(M))
	if err := message.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	if reflected := message.ProtoReflect(); len(reflected.GetUnknown()) > 0 {
		return nil, fmt.Errorf("a field of %s needs a later release of this program", reflected.Descriptor().Name())
	}
	return message, nil
}

// Command headers and history records of format 1 are sequences of unsigned varints and length-prefixed byte strings.

func appendString(buffer []byte, value string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

func appendNumbers(buffer []byte, values []uint64) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(values)))
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// A fieldReader consumes encoded fields. After a malformed field it sets failed and returns zero values.
type fieldReader struct {
	data   []byte
	failed bool
}

func (r *fieldReader) readNumber() uint64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		*r = fieldReader{failed: true}
		return 0
	}
	r.data = r.data[size:]
	return value
}

// readLength reads the number of following elements, each of which takes at least one byte.
func (r *fieldReader) readLength() int {
	length := r.readNumber()
	if length > uint64(len(r.data)) {
		*r = fieldReader{failed: true}
		return 0
	}
	return int(length)
}

func (r *fieldReader) readString() string {
	length := r.readLength()
	value := string(r.data[:length])
	r.data = r.data[length:]
	return value
}

// readNumbers appends a list that appendNumbers wrote to values.
func (r *fieldReader) readNumbers(values []uint64) []uint64 {
	for range r.readLength() {
		values = append(values, r.readNumber())
	}
	return values
}

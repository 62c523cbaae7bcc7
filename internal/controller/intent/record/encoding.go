package record

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A Message is an encodable protobuf message of a stored format.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// A MessagePointer is a pointer to the generated message M.
type MessagePointer[M any] interface {
	*M
	proto.Message
	Message
	UnmarshalVT([]byte) error
}

// An EncodedMessage is a Message that is already encoded.
type EncodedMessage []byte

// SizeVT implements Message.
func (m *EncodedMessage) SizeVT() int { return len(*m) }

// MarshalToSizedBufferVT implements Message.
func (m *EncodedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, *m), nil
}

// AppendMessage appends the encoding of message.
func AppendMessage(buffer []byte, message Message) []byte {
	return AppendSizedMessage(buffer, message, message.SizeVT())
}

// AppendSizedMessage is AppendMessage for a message whose size is known.
func AppendSizedMessage(buffer []byte, message Message, size int) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, size)[:start+size]
	_, _ = message.MarshalToSizedBufferVT(buffer[start:]) // Only a missing required field fails, and proto3 has none.
	return buffer
}

// DecodeMessage rejects an unknown field, because a replica that dropped it would diverge from the others.
func DecodeMessage[M any, P MessagePointer[M]](encoded []byte) (P, error) {
	message := P(new(M))
	if err := decodeInto(message, encoded); err != nil {
		return nil, err
	}
	return message, nil
}

// NewMessageDecoder returns a DecodeMessage whose result is overwritten by its next call. The fields of a result may be retained.
func NewMessageDecoder[M any, P MessagePointer[M]]() func(encoded []byte) (P, error) {
	message := P(new(M))
	return func(encoded []byte) (P, error) {
		*message = *new(M)
		return message, decodeInto(message, encoded)
	}
}

func decodeInto[M any, P MessagePointer[M]](message P, encoded []byte) error {
	if err := message.UnmarshalVT(encoded); err != nil {
		return err
	}
	if reflected := message.ProtoReflect(); len(reflected.GetUnknown()) > 0 {
		return fmt.Errorf("a field of %s needs a later release of this program", reflected.Descriptor().Name())
	}
	return nil
}

// Command headers and history records of format 1 are sequences of unsigned varints and length-prefixed byte strings.

// AppendString appends the length of value, and its bytes.
func AppendString(buffer []byte, value string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendNumbers appends the length of values, and each value.
func AppendNumbers(buffer []byte, values []uint64) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(values)))
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// A FieldReader consumes encoded fields. After a malformed field it sets failed and returns zero values.
type FieldReader struct {
	Data   []byte
	Failed bool
}

// ReadNumber reads an unsigned varint.
func (r *FieldReader) ReadNumber() uint64 {
	value, size := binary.Uvarint(r.Data)
	if size <= 0 {
		*r = FieldReader{Failed: true}
		return 0
	}
	r.Data = r.Data[size:]
	return value
}

// ReadLength reads the number of following elements, each of which takes at least one byte.
func (r *FieldReader) ReadLength() int {
	length := r.ReadNumber()
	if length > uint64(len(r.Data)) {
		*r = FieldReader{Failed: true}
		return 0
	}
	return int(length)
}

// ReadString reads what AppendString wrote.
func (r *FieldReader) ReadString() string {
	length := r.ReadLength()
	value := string(r.Data[:length])
	r.Data = r.Data[length:]
	return value
}

// ReadNumbers appends a list that AppendNumbers wrote to values.
func (r *FieldReader) ReadNumbers(values []uint64) []uint64 {
	for range r.ReadLength() {
		values = append(values, r.ReadNumber())
	}
	return values
}

// GetFieldNumber panics if message has no field with that name.
func GetFieldNumber(message proto.Message, name protoreflect.Name) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// FindField returns the encoding of the last value of a field, and how often the field occurs, or -1 if message is malformed.
func FindField(message []byte, fieldNumber protowire.Number) (value []byte, count int) {
	for len(message) > 0 {
		number, wireType, size := protowire.ConsumeField(message)
		if size < 0 {
			return nil, -1
		}
		if number == fieldNumber {
			count++
			_, _, tagSize := protowire.ConsumeTag(message)
			value = message[tagSize:size]
			if wireType == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
		}
		message = message[size:]
	}
	return value, count
}

// FindNumber returns the first varint in the last value of a field, or 0.
func FindNumber(message []byte, fieldNumber protowire.Number) uint64 {
	value, _ := FindField(message, fieldNumber)
	number, _ := protowire.ConsumeVarint(value)
	return number
}

// ListFieldsWithNumber returns the varint fields of a well-formed message that have value.
func ListFieldsWithNumber(message []byte, value uint64) (fields []protowire.Number) {
	for len(message) > 0 {
		number, wireType, size := protowire.ConsumeField(message)
		if wireType == protowire.VarintType && FindNumber(message[:size], number) == value {
			fields = append(fields, number)
		}
		message = message[size:]
	}
	return fields
}

package intent

import "encoding/binary"

// Commands and history records are sequences of unsigned varints and length-prefixed byte strings.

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

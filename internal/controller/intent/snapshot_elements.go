package intent

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/controller/intent/record"
)

// An element is one occurrence of a field of storedpb.Snapshot. The field's number identifies its section.

const (
	// A block ends after blockSize bytes, which take about a millisecond to decode.
	blockSize = 128 << 10
	// The read buffers grow from minReadSize to maxReadSize, and further only for an element that exceeds them.
	minReadSize, maxReadSize = 16 << 10, 4 << 20
)

var endSectionNumber = getSectionNumber("end")

func appendElement(buffer []byte, number protowire.Number, message record.Message) []byte {
	size := message.SizeVT()
	if neededSize := protowire.SizeTag(number) + protowire.SizeBytes(size); neededSize > cap(buffer)-len(buffer) {
		buffer = slices.Grow(buffer, max(neededSize, len(buffer))) // Growth by a quarter would allocate five times the final size.
	}
	buffer = protowire.AppendTag(buffer, number, protowire.BytesType)
	return record.AppendSizedMessage(protowire.AppendVarint(buffer, uint64(size)), message, size)
}

// An elementBlock holds consecutive, well-formed elements of one section.
type elementBlock struct {
	number protowire.Number
	// layer is 0 in the snapshot, and counts its increments from 1.
	layer        int
	data         []byte
	elementCount int
}

// iterateMessages yields the encoded message of each element.
func (b elementBlock) iterateMessages() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for data := b.data; len(data) > 0; {
			_, tagSize := protowire.ConsumeVarint(data)
			message, size := protowire.ConsumeBytes(data[tagSize:])
			if data = data[tagSize+size:]; !yield(message) {
				return
			}
		}
	}
}

// splitBlocks returns the elements of data that precede the first end element, and the bytes after that one. If data has no end
// element, the error is io.ErrUnexpectedEOF, and the remainder starts at the first incomplete element.
func splitBlocks(data []byte, layer int) (blocks []elementBlock, remainder []byte, _ error) {
	for {
		number, wireType, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			return blocks, data, protowire.ParseError(tagSize)
		}
		if wireType != protowire.BytesType {
			return nil, nil, fmt.Errorf("section %d has wire type %d, expected a message", number, wireType)
		}
		_, size := protowire.ConsumeBytes(data[tagSize:])
		if size < 0 {
			return blocks, data, protowire.ParseError(size)
		}
		if size += tagSize; number == endSectionNumber {
			return blocks, data[size:], nil
		}
		if len(blocks) == 0 || blocks[len(blocks)-1].number != number || len(blocks[len(blocks)-1].data) >= blockSize {
			blocks = append(blocks, elementBlock{number: number, layer: layer, data: data[:0]})
		}
		last := &blocks[len(blocks)-1]
		last.data, last.elementCount, data = last.data[:len(last.data)+size], last.elementCount+1, data[size:]
	}
}

// readBlocks reads the body of a snapshot. Its buffers grow with the bytes that arrive, so a false size allocates little.
func readBlocks(reader io.Reader) (blocks []elementBlock, _ error) {
	var remainder []byte
	for readSize := minReadSize; ; readSize = min(2*readSize, maxReadSize) {
		buffer := make([]byte, max(readSize, 2*len(remainder)))
		keptSize := copy(buffer, remainder)
		size, readErr := io.ReadFull(reader, buffer[keptSize:])
		if readErr != nil && !errors.Is(readErr, io.EOF) && !errors.Is(readErr, io.ErrUnexpectedEOF) {
			return nil, readErr
		}
		added, rest, err := splitBlocks(buffer[:keptSize+size], 0)
		blocks, remainder = append(blocks, added...), rest
		if readErr != nil || !errors.Is(err, io.ErrUnexpectedEOF) {
			return blocks, err
		}
	}
}

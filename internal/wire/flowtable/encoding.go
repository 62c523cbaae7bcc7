package flowtable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
)

// ErrMalformed marks input that is truncated, or that uses a kind, value or
// field that this release does not know.
var ErrMalformed = errors.New("malformed or unsupported encoding")

func appendString[S ~string](buffer []byte, value S) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func appendAddress(buffer []byte, address netip.Addr) []byte {
	length, mapped := address.BitLen()/8, address.As16()
	return append(append(buffer, byte(length)), mapped[len(mapped)-length:]...)
}

func appendPrefix(buffer []byte, prefix netip.Prefix) []byte {
	return binary.AppendUvarint(appendAddress(buffer, prefix.Masked().Addr()), uint64(max(prefix.Bits(), 0)))
}

func appendList[T any](buffer []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(items)))
	for _, item := range items {
		buffer = appendItem(buffer, item)
	}
	return buffer
}

// A decoder consumes input from the front without allocating. After the first
// failure every read returns a zero value, so callers check once, with finish.
type decoder struct {
	input   string
	failure string
}

func (d *decoder) fail(failure string) {
	if d.failure == "" {
		d.input, d.failure = "", failure
	}
}

// finish returns an error unless all input was consumed without a failure.
func (d *decoder) finish() error {
	if d.failure != "" {
		return fmt.Errorf("%w: %s", ErrMalformed, d.failure)
	}
	if d.input != "" {
		return fmt.Errorf("%w: %d bytes of unknown fields", ErrMalformed, len(d.input))
	}
	return nil
}

func (d *decoder) readBytes(length uint64) string {
	if length > uint64(len(d.input)) {
		d.fail("truncated input")
		return ""
	}
	value := d.input[:length]
	d.input = d.input[length:]
	return value
}

func (d *decoder) readUvarint() uint64 {
	if input := d.input; input != "" && input[0] < 0x80 {
		d.input = input[1:]
		return uint64(input[0])
	}
	// The compiler does not copy a string that is converted only to be read.
	value, length := binary.Uvarint([]byte(d.input[:min(len(d.input), binary.MaxVarintLen64)]))
	if length <= 0 {
		d.fail("truncated or overflowing integer")
		return 0
	}
	d.input = d.input[length:]
	return value
}

func (d *decoder) readBounded(maximum uint64) uint64 {
	value := d.readUvarint()
	if value > maximum {
		d.fail("integer out of range")
		return 0
	}
	return value
}

func (d *decoder) readBool() bool     { return d.readBounded(1) == 1 }
func (d *decoder) readUint16() uint16 { return uint16(d.readBounded(math.MaxUint16)) }

func (d *decoder) readString() string { return d.readBytes(d.readUvarint()) }

// cutString is readString for long validated lists, which are faster to walk without a decoder in memory.
func cutString(input string) (value, rest string) {
	if input != "" && int(input[0]) < min(0x80, len(input)) {
		return input[1:][:input[0]], input[1:][input[0]:]
	}
	fields := decoder{input: input}
	value = fields.readString()
	return value, fields.input
}

// readCount reads the length of a list whose items take at least one byte each.
func (d *decoder) readCount() int { return int(d.readBounded(uint64(len(d.input)))) }

func (d *decoder) readAddress() netip.Addr {
	encoded := d.readString()
	address, isValid := netip.AddrFromSlice([]byte(encoded))
	if !isValid && encoded != "" {
		d.fail("address length is not 0, 4 or 16")
	}
	return address
}

func (d *decoder) readPrefix() netip.Prefix {
	address := d.readAddress()
	return netip.PrefixFrom(address, int(d.readBounded(uint64(address.BitLen()))))
}

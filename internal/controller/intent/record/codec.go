package record

import (
	"fmt"
	"net/netip"

	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// A Codec converts between a record and its message in storedpb/records.proto.
type Codec[R any] struct {
	// Section is the field of storedpb.Snapshot that holds the records.
	Section protowire.Number
	// Encode returns a message that is valid until buffers is used again.
	Encode func(record *R, buffers *MessageBuffers) Message
	// NewDecoder returns a function that is not safe for concurrent use. interner may be nil.
	NewDecoder func(interner *Interner) func(encoded []byte) (*R, error)
}

// An internable record can share its group names with other records.
type internable interface{ InternGroups(*Interner) }

// MessageBuffers holds the messages of the frequent kinds, so that encoding them allocates nothing.
type MessageBuffers struct {
	port                 storedpb.Port
	rule                 storedpb.Rule
	portRange            storedpb.PortRange
	remoteCIDR, peerCIDR storedpb.Prefix
}

func newCodec[R, M any, P MessagePointer[M]](encode func(*R, *MessageBuffers) P, decode func(P) *R) Codec[R] {
	return Codec[R]{
		Section: findSection(P(new(M))),
		Encode:  func(record *R, buffers *MessageBuffers) Message { return encode(record, buffers) },
		NewDecoder: func(interner *Interner) func([]byte) (*R, error) {
			decodeMessage := NewMessageDecoder[M, P]()
			return func(encoded []byte) (*R, error) {
				message, err := decodeMessage(encoded)
				if err != nil {
					return nil, err
				}
				record := decode(message)
				if typed, hasGroups := any(record).(internable); hasGroups && interner != nil {
					typed.InternGroups(interner)
				}
				return record, nil
			}
		},
	}
}

// decodeAddress returns the invalid address unless encoded has 4 or 16 bytes.
func decodeAddress(encoded []byte) netip.Addr {
	address, _ := netip.AddrFromSlice(encoded)
	return address
}

// AppendAddress appends the 4 or 16 bytes of address.
func AppendAddress(buffer []byte, address netip.Addr) []byte {
	octets := address.As16()
	return append(buffer, octets[len(octets)-address.BitLen()/8:]...)
}

// encodePrefix returns message with the value of prefix, or nil if prefix is invalid.
func encodePrefix(prefix netip.Prefix, message *storedpb.Prefix) *storedpb.Prefix {
	if !prefix.IsValid() {
		return nil
	}
	message.Address, message.Length = AppendAddress(message.Address[:0], prefix.Addr()), uint32(prefix.Bits())
	return message
}

func decodePrefix(m *storedpb.Prefix) netip.Prefix {
	return netip.PrefixFrom(decodeAddress(m.GetAddress()), int(m.GetLength()))
}

// findSection panics unless storedpb.Snapshot has a field of the type of message.
func findSection(message Message) protowire.Number {
	name, fields := message.ProtoReflect().Descriptor().FullName(), new(storedpb.Snapshot).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message().FullName() == name {
			return field.Number()
		}
	}
	panic(fmt.Sprintf("storedpb.Snapshot has no field of the type %s", name))
}

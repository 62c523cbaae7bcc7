package record

import (
	"fmt"
	"net/netip"
	"reflect"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// A Codec converts between a record and its message in storedpb/records.proto.
type Codec[R any] struct {
	// Section is the field of storedpb.Snapshot that holds the records.
	Section protowire.Number
	// Encode returns a message that is valid until buffers is used again.
	Encode func(record *R, buffers *MessageBuffers) Message
	// Decode returns a record that shares no memory with encoded. It is safe for concurrent use.
	Decode func(encoded []byte) (*R, error)

	// NewScanner returns a Decode for one goroutine. Its next call may overwrite a result, but not what that refers to.
	NewScanner func() func(encoded []byte) (*R, error)

	// decodeStored is Decode for bytes that it has accepted before, or that Encode has produced.
	decodeStored func(encoded []byte) *R
	scanners     *sync.Pool // Of results of NewScanner.
}

// codecs holds the *Codec of each type of record. Only the initialization of this package writes it.
var codecs = map[reflect.Type]any{}

func getCodec[R any]() *Codec[R] { return codecs[reflect.TypeFor[R]()].(*Codec[R]) }

// MessageBuffers holds the messages of the frequent kinds, so that encoding them allocates nothing.
type MessageBuffers struct {
	tenant               storedpb.Tenant
	port                 storedpb.Port
	rule                 storedpb.Rule
	portRange            storedpb.PortRange
	remoteCIDR, peerCIDR storedpb.Prefix
}

func newCodec[R, M any, P MessagePointer[M]](encode func(*R, *MessageBuffers) P, decode func(P) *R) Codec[R] {
	messages := &sync.Pool{New: func() any { return P(new(M)) }}
	decodeWith := func(unmarshal func(P, []byte) error, encoded []byte) (record *R, err error) {
		message := messages.Get().(P)
		if err = unmarshal(message, encoded); err == nil {
			record = decode(message)
		}
		*message = *new(M)
		messages.Put(message)
		return record, err
	}
	unmarshal, unmarshalStrictly := func(message P, encoded []byte) error { return message.UnmarshalVT(encoded) }, decodeInto[M, P]
	codec := Codec[R]{
		Section: findSection(P(new(M))),
		Encode:  func(record *R, buffers *MessageBuffers) Message { return encode(record, buffers) },
		Decode:  func(encoded []byte) (*R, error) { return decodeWith(unmarshalStrictly, encoded) },
		NewScanner: func() func([]byte) (*R, error) {
			decodeMessage, convert := NewMessageDecoder[M, P](), decode
			if reused, isReusable := any(new(R)).(interface{ overwrite(P) *R }); isReusable {
				convert = reused.overwrite
			}
			return func(encoded []byte) (*R, error) {
				message, err := decodeMessage(encoded)
				if err != nil {
					return nil, err
				}
				return convert(message), nil
			}
		},
		decodeStored: func(encoded []byte) *R {
			record, err := decodeWith(unmarshal, encoded)
			if err != nil {
				panic(fmt.Errorf("a stored %T is corrupt: %w", record, err))
			}
			return record
		},
	}
	codec.scanners = &sync.Pool{New: func() any { return codec.NewScanner() }}
	codecs[reflect.TypeFor[R]()] = &codec
	return codec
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
func findSection(message proto.Message) protowire.Number {
	name, fields := message.ProtoReflect().Descriptor().FullName(), new(storedpb.Snapshot).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message().FullName() == name {
			return field.Number()
		}
	}
	panic(fmt.Sprintf("storedpb.Snapshot has no field of the type %s", name))
}

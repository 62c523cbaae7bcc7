package usagestore

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"norvale.example/fabric/internal/controller/pebbleguard"
	"norvale.example/fabric/internal/wire/protocol"
)

// A key is a prefix and big-endian ids. A value is a sequence of varints, to which a later release may append.
const (
	// prefixRecord: tenant, port and counter. The value is a Bytes.
	prefixRecord = 'r'
	// prefixTenant: tenant. The value is a tenantSummary.
	prefixTenant = 't'
	// prefixFloor: tenant, and port or 0. The value is a Bytes.
	prefixFloor = 'f'
	// prefixSample: tenant, the index in Resolutions, and the interval's number modulo its count. The value is that number and a Bytes.
	prefixSample = 's'
)

func newKey(prefix byte, ids ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(ids)), prefix)
	for _, id := range ids {
		key = binary.BigEndian.AppendUint64(key, id)
	}
	return key
}

func getKeyID(key []byte, index int) uint64 { return binary.BigEndian.Uint64(key[1+8*index:]) }

func newRecordKey(record *protocol.UsageRecord) []byte {
	return newKey(prefixRecord, record.GetTenantId(), record.GetPortId(), record.GetCounterId())
}

func encodeNumbers(numbers ...uint64) (encoded []byte) {
	encoded = make([]byte, 0, binary.MaxVarintLen64*len(numbers))
	for _, number := range numbers {
		encoded = binary.AppendUvarint(encoded, number)
	}
	return encoded
}

func decodeNumbers(encoded []byte, numbers []uint64) error {
	for index, rest := 0, encoded; index < len(numbers); index++ {
		var size int
		if numbers[index], size = binary.Uvarint(rest); size <= 0 {
			return fmt.Errorf("%w: value %x has %d numbers, expected %d", pebbleguard.ErrInconsistent, encoded, index, len(numbers))
		}
		rest = rest[size:]
	}
	return nil
}

// Bytes has the internal sent, outside sent and outside received bytes.
type Bytes [3]uint64

// GetBytes returns the values of record.
func GetBytes(record *protocol.UsageRecord) Bytes {
	return Bytes{record.InternalSentBytes, record.OutsideSentBytes, record.OutsideReceivedBytes}
}

// ToRecord returns b with the given ids.
func (b Bytes) ToRecord(tenantID, portID, counterID uint64) *protocol.UsageRecord {
	return &protocol.UsageRecord{
		TenantId: tenantID, PortId: portID, CounterId: counterID, InternalSentBytes: b[0], OutsideSentBytes: b[1], OutsideReceivedBytes: b[2],
	}
}

// Merge returns the larger of each value.
func (b Bytes) Merge(other Bytes) Bytes {
	return Bytes{max(b[0], other[0]), max(b[1], other[1]), max(b[2], other[2])}
}

// add saturates, so that a false report cannot lower a total.
func (b Bytes) add(other Bytes) Bytes {
	for index := range b {
		b[index] += min(other[index], math.MaxUint64-b[index])
	}
	return b
}

func (b Bytes) subtract(other Bytes) Bytes {
	return Bytes{b[0] - other[0], b[1] - other[1], b[2] - other[2]}
}

// hashRecord returns 0 for an absent record. The digest of a tenant is the sum over its records.
func hashRecord(key []byte, value Bytes) uint64 {
	if value == (Bytes{}) {
		return 0
	}
	var encoded [24]byte
	for index, number := range value {
		binary.BigEndian.PutUint64(encoded[8*index:], number)
	}
	return xxh3.HashSeed(encoded[:], xxh3.Hash(key))
}

// A tenantSummary has the sum of a tenant's records, their digest, and the Unix time of their last change.
type tenantSummary [5]uint64

const digestIndex, changeTimeIndex = 3, 4

func (s *tenantSummary) getSum() Bytes { return Bytes(s[:digestIndex]) }

package migration

import (
	"encoding/binary"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
)

const (
	formatVersion = 1
	// maxEntryCount makes a message fit the smallest supported underlay MTU.
	maxEntryCount = 32
)

// A message is a messageHeader followed by EntryCount conntrack.Entry values,
// big-endian and without padding. A message with no entries is an acknowledgment.
type messageHeader struct {
	FormatVersion uint8
	EntryCount    uint8
	Sequence      uint64
}

func appendMessage(buffer []byte, sequence uint64, entries []conntrack.Entry) []byte {
	// Append fails only for types of variable size.
	buffer, _ = binary.Append(buffer, binary.BigEndian, messageHeader{formatVersion, uint8(len(entries)), sequence})
	buffer, _ = binary.Append(buffer, binary.BigEndian, entries)
	return buffer
}

func parseMessage(data []byte) (sequence uint64, entries []conntrack.Entry, ok bool) {
	var header messageHeader
	headerSize, err := binary.Decode(data, binary.BigEndian, &header)
	if err != nil || header.FormatVersion != formatVersion {
		return 0, nil, false
	}
	entries = make([]conntrack.Entry, header.EntryCount)
	entriesSize, err := binary.Decode(data[headerSize:], binary.BigEndian, entries)
	return header.Sequence, entries, err == nil && headerSize+entriesSize == len(data)
}

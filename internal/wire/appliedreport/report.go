// Package appliedreport defines the UDP datagram by which a switch tells an
// observer that a version is in force. The observer timestamps it on its own
// clock, so measurements depend neither on the controller nor on host clocks.
package appliedreport

import (
	"encoding/binary"
	"fmt"
)

// Event says how a version came into force.
type Event uint8

// The reported events.
const (
	// Applied is a delta on an established connection, with or without updates.
	Applied Event = iota
	// Synchronized is the first delta of a connection, even if it keeps the version.
	Synchronized
	// Restored is the stored table, put in force because no replica answered.
	Restored
)

const (
	formatVersion = 1
	// Size is the length of a datagram: format version, event and durable flag
	// (1 byte each), then host id and version (8 bytes each, big-endian).
	Size = 19
)

// A Report states that the host no longer forwards by a version before Version.
type Report struct {
	Event Event
	// Durable is false if the switch could not persist Version.
	Durable         bool
	HostID, Version uint64
}

// Append appends the report's datagram to buffer.
func (r Report) Append(buffer []byte) []byte {
	var durable byte
	if r.Durable {
		durable = 1
	}
	buffer = append(buffer, formatVersion, byte(r.Event), durable)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, r.HostID), r.Version)
}

// Parse decodes one datagram.
func Parse(datagram []byte) (Report, error) {
	if len(datagram) != Size {
		return Report{}, fmt.Errorf("applied report has %d bytes, expected %d", len(datagram), Size)
	}
	if datagram[0] != formatVersion || Event(datagram[1]) > Restored || datagram[2] > 1 {
		return Report{}, fmt.Errorf("unsupported applied report: format_version=%d event=%d durable=%d", datagram[0], datagram[1], datagram[2])
	}
	return Report{
		Event:   Event(datagram[1]),
		Durable: datagram[2] == 1,
		HostID:  binary.BigEndian.Uint64(datagram[3:]),
		Version: binary.BigEndian.Uint64(datagram[11:]),
	}, nil
}

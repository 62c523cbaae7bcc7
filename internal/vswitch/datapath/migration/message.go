package migration

import (
	"bytes"
	"encoding/binary"
	"slices"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
)

// Integers are big-endian.
//
//	header:  version(1) kind(1) sequence(8) pullID(2)
//	entries: the header, and per entry: portIDs(16) addresses(32) ports(4) protocol(1) tcpState(1) flags(1) tcpOptions(2)
//	         synEnd(4) age(4) expiresIn(4). Other protocols than TCP have the age in microseconds, or 0, as synEnd, and
//	         WasReversed as the lowest bit of tcpOptions. Toward a shared address, PublicPort replaces two
//	         leading zero bytes of the initiator's IPv4-mapped address.
//	request: the header with tunnelPort in place of pullID, a pki.Grant or nothing, grantSize(1) tableVersion(8) flags(1)
//	         pullID(2) moveCount(8) requestMarker(4). From the lowest bit, the flags are isFallback and isNotMirroring.
//	         Release 0.3.0 puts a signature before the grant, which is ignored.
//	offer:   offerVersion(1) entryCount(1) sequence(8), and entries that are ignored. Release 0.3.0 opens each exchange with
//	         offers, until it receives any other message. It sends one without entries as its acknowledgment of startSequence.
const (
	formatVersion      = 2
	headerSize         = 12
	entrySize          = 69
	requestTrailerSize = 20 + len(requestMarker)
	requestMarker      = "\xfa\xb1\xc0\x03"

	offerVersion    = 1
	offerHeaderSize = 10
	offerEntrySize  = 34

	// maxEntryCount makes a message fit the smallest supported underlay MTU, and narrowPathEntryCount the smallest path MTU, 576 bytes.
	maxEntryCount        = 16
	narrowPathEntryCount = 7
	maxRequestSize       = headerSize + maxEntryCount*entrySize
)

var byteOrder = binary.BigEndian

const (
	// noPullID precedes the first request of a session.
	noPullID = iota + 1
	minPullID
)

type messageKind uint8

const (
	kindAcknowledgment messageKind = iota
	kindEntries
	// kindLastEntries ends a transfer of all entries.
	kindLastEntries
	// kindRequest asks for all entries. Its sequence is the cluster id.
	kindRequest
	// kindOffer asks for an acknowledgment of startSequence. It is only received.
	kindOffer
)

// An update is an entry on its way to another host.
type update struct {
	conntrack.Entry
	// isFromGuest means that the guest of the session's port has just sent a packet through the sending host.
	isFromGuest bool
	// agedAt is the time on the sender at which Age was correct. It is not sent.
	agedAt conntrack.Seconds
}

// listFlags returns the bits of the flags byte, from the lowest. A switch ignores the bits that it does not know.
func (u *update) listFlags() [8]*bool {
	return [...]*bool{&u.IsReplied, &u.IsCut, &u.HasSYN, &u.isFromGuest, &u.IsProvisional, &u.HasFIN[0], &u.HasFIN[1], &u.IsUnverified}
}

type message struct {
	kind     messageKind
	sequence uint64
	// tunnelPort is where the sender of a request receives.
	tunnelPort uint16
	// pullID identifies the pull of a request. In the last entries, it is that of the latest request before their transfer began.
	pullID uint16
	// A request has no updates.
	updates []update
	// tableVersion is that of a request's sender.
	tableVersion uint64
	// moveCount is the port's flowtable.Port.MoveCount when a request's sender began its pull.
	moveCount uint64
	// isFallback means that a request is only for entries that no host has pulled yet.
	isFallback bool
	// isNotMirroring means that the table of a request's sender does not bind the port to the receiver.
	isNotMirroring bool
	// grant is empty, or that of a request's sender.
	grant pki.Grant
}

func (m *message) encode() []byte {
	buffer := byteOrder.AppendUint64([]byte{formatVersion, uint8(m.kind)}, m.sequence)
	if m.kind == kindRequest {
		return m.appendRequestBody(byteOrder.AppendUint16(buffer, m.tunnelPort))
	}
	buffer = byteOrder.AppendUint16(buffer, m.pullID)
	for _, current := range m.updates {
		buffer = current.appendEncoding(buffer)
	}
	return buffer
}

func (m *message) appendRequestBody(buffer []byte) []byte {
	buffer = append(append(buffer, m.grant...), uint8(len(m.grant)))
	var flags uint8
	if m.isFallback {
		flags = 1
	}
	if m.isNotMirroring {
		flags |= 2
	}
	buffer = append(byteOrder.AppendUint64(buffer, m.tableVersion), flags)
	buffer = byteOrder.AppendUint16(buffer, m.pullID)
	return append(byteOrder.AppendUint64(buffer, m.moveCount), requestMarker...)
}

// parseRequestBody parses what follows the header of a request.
func (m *message) parseRequestBody(body []byte) (ok bool) {
	start := len(body) - requestTrailerSize
	if start < 0 || !bytes.HasSuffix(body, []byte(requestMarker)) || int(body[start]) > start {
		return false
	}
	trailer := body[start:]
	m.grant = append(m.grant, body[start-int(trailer[0]):start]...)
	m.tableVersion, m.isFallback, m.isNotMirroring = byteOrder.Uint64(trailer[1:]), trailer[9]&1 != 0, trailer[9]&2 != 0
	m.pullID, m.moveCount = byteOrder.Uint16(trailer[10:]), byteOrder.Uint64(trailer[12:])
	return true
}

func (u *update) appendEncoding(buffer []byte) []byte {
	var flags uint8
	for index, isSet := range u.listFlags() {
		if *isSet {
			flags |= 1 << index
		}
	}
	sourceIP, destinationIP := u.SourceIP.ToAddr().As16(), u.DestinationIP.ToAddr().As16()
	if flowtable.IsSharedID(u.DestinationPortID) {
		byteOrder.PutUint16(sourceIP[:], u.PublicPort)
	}
	buffer = byteOrder.AppendUint64(buffer, u.SourcePortID)
	buffer = byteOrder.AppendUint64(buffer, u.DestinationPortID)
	buffer = append(append(buffer, sourceIP[:]...), destinationIP[:]...)
	buffer = byteOrder.AppendUint16(buffer, u.SourcePort)
	buffer = byteOrder.AppendUint16(buffer, u.DestinationPort)
	buffer = append(buffer, u.Protocol, uint8(u.TCPState), flags)
	if u.Protocol == packet.ProtocolTCP {
		buffer = byteOrder.AppendUint32(append(buffer, uint8(u.TCPOptions[0]), uint8(u.TCPOptions[1])), u.SYNEnd)
	} else {
		var reversedFlag uint8
		if u.WasReversed {
			reversedFlag = 1
		}
		buffer = byteOrder.AppendUint32(append(buffer, 0, reversedFlag), uint32(subtractFromPreciseTime(u.OpenedAt)))
	}
	buffer = byteOrder.AppendUint32(buffer, uint32(u.Age))
	return byteOrder.AppendUint32(buffer, uint32(u.ExpiresIn))
}

func parseMessage(data []byte) (parsed message, ok bool) {
	if len(data) < offerHeaderSize {
		return parsed, false
	}
	parsed.kind, parsed.sequence = messageKind(data[1]), byteOrder.Uint64(data[2:])
	switch {
	case data[0] == offerVersion:
		if data[1] > 0 {
			parsed.kind = kindOffer
		}
		ok = len(data) == offerHeaderSize+int(data[1])*offerEntrySize
	case data[0] != formatVersion || len(data) < headerSize:
	case parsed.kind == kindRequest:
		parsed.tunnelPort = byteOrder.Uint16(data[10:])
		ok = len(data) <= maxRequestSize && parsed.parseRequestBody(data[headerSize:])
	case parsed.kind < kindRequest && len(data)%entrySize == headerSize:
		parsed.pullID = byteOrder.Uint16(data[10:])
		parsed.updates, ok = parseUpdates(data[headerSize:])
	}
	return parsed, ok
}

func parseUpdates(data []byte) ([]update, bool) {
	updates := make([]update, 0, len(data)/entrySize)
	for encoded := range slices.Chunk(data, entrySize) {
		parsed := parseUpdate(encoded)
		if !parsed.IsValid() {
			return nil, false
		}
		updates = append(updates, parsed)
	}
	return updates, true
}

func parseUpdate(data []byte) (parsed update) {
	parsed.Key = conntrack.Key{
		SourcePortID: byteOrder.Uint64(data), DestinationPortID: byteOrder.Uint64(data[8:]),
		SourceIP: packet.NewAddress([16]byte(data[16:])), DestinationIP: packet.NewAddress([16]byte(data[32:])),
		SourcePort: byteOrder.Uint16(data[48:]), DestinationPort: byteOrder.Uint16(data[50:]), Protocol: data[52],
	}
	if flowtable.IsSharedID(parsed.DestinationPortID) {
		parsed.PublicPort, parsed.SourceIP = byteOrder.Uint16(data[16:]), packet.MapIPv4([4]byte(data[28:]))
	}
	parsed.TCPState = conntrack.TCPState(data[53])
	for index, isSet := range parsed.listFlags() {
		*isSet = data[54]>>index&1 == 1
	}
	if parsed.Protocol == packet.ProtocolTCP {
		parsed.TCPOptions = [2]conntrack.TCPOptions{conntrack.TCPOptions(data[55]), conntrack.TCPOptions(data[56])}
		parsed.SYNEnd = byteOrder.Uint32(data[57:])
	} else {
		parsed.WasReversed = data[56]&1 == 1
		parsed.OpenedAt = subtractFromPreciseTime(conntrack.Microseconds(byteOrder.Uint32(data[57:])))
	}
	parsed.Age, parsed.ExpiresIn = conntrack.Seconds(byteOrder.Uint32(data[61:])), conntrack.Seconds(byteOrder.Uint32(data[65:]))
	return parsed
}

// subtractFromPreciseTime converts between a time on this host and an age. Only 0, which means unknown, gives 0.
func subtractFromPreciseTime(value conntrack.Microseconds) conntrack.Microseconds {
	if value == 0 {
		return 0
	}
	return max(1, conntrack.GetPreciseTime()-value)
}

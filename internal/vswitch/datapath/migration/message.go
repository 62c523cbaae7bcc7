package migration

import (
	"bytes"
	"encoding/binary"
	"slices"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/pki"
)

// Integers are big-endian. A message of format 1 without entries is an acknowledgment.
//
//	format 1: version(1) entryCount(1) sequence(8), and per entry: key(29) state(1) expiresIn(4)
//	format 2: version(1) kind(1) sequence(8) tunnelPort(2), and per entry: portIDs(16) addresses(32) ports(4)
//	          protocol(1) tcpState(1) flags(1) tcpOptions(2) synEnd(4) age(4) expiresIn(4)
//	          Other protocols than TCP have the age in microseconds, or 0, as synEnd, and WasReversed as the lowest bit of
//	          tcpOptions. An earlier release ignores both.
//	          Entries have a pull id, or 0, as tunnelPort.
//	request:  the header of format 2, and a signature (pki.Credentials.SignMessage) or nothing,
//	          and optionally a pki.Grant, grantSize(1) tableVersion(8) flags(1) pullID(2) moveCount(8) requestMarker(4), which an
//	          earlier release ignores. From the lowest bit, the flags are isFallback and isNotMirroring.
const (
	format1HeaderSize  = 10
	format1EntrySize   = conntrack.Format1KeySize + 5
	format2HeaderSize  = 12
	format2EntrySize   = 69
	requestTrailerSize = 20 + len(requestMarker)
	requestMarker      = "\xfa\xb1\xc0\x03"
	// maxEntryCount makes a message fit the smallest supported underlay MTU, and narrowPathEntryCount the smallest path MTU, 576 bytes.
	maxEntryCount        = 16
	narrowPathEntryCount = 7
	maxRequestSize       = format2HeaderSize + maxEntryCount*format2EntrySize
)

// format2Marker is the high half of the sequence numbers of a switch that has format 2.
// A switch that has only format 1 returns them unread, and draws its own at random.
const format2Marker = 0xfab1_c002

var byteOrder = binary.BigEndian

const (
	// unknownPullID comes from an earlier release, and completes any pull.
	unknownPullID = iota
	// noPullID precedes the first request of a session.
	noPullID
	minPullID
)

type messageKind uint8

const (
	kindAcknowledgment messageKind = iota
	kindEntries
	// kindLastEntries ends a transfer of all entries. Format 1 has kindEntries in its place.
	kindLastEntries
	// kindRequest asks for all entries. Its sequence is the cluster id. Format 1 has none.
	kindRequest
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
	isFormat2 bool
	kind      messageKind
	sequence  uint64
	// tunnelPort is where the sender of a request receives.
	tunnelPort uint16
	// pullID identifies the pull of a request. In the last entries, it is that of the latest request before their transfer began.
	pullID uint16
	// Only a request has a signature, and it has no updates.
	signature []byte
	updates   []update
	// tableVersion is that of a request's sender, or 0 if unknown.
	tableVersion uint64
	// moveCount is the port's flowtable.Port.MoveCount when a request's sender began its pull.
	moveCount uint64
	// isFallback means that a request is only for entries that no host has pulled yet.
	isFallback bool
	// isNotMirroring means that the table of a request's sender does not bind the port to the receiver.
	isNotMirroring bool
	// grant is empty, or that of a request's sender.
	grant pki.Grant
	// prefersSignature selects what encode keeps if the signature and the grant together exceed maxRequestSize.
	prefersSignature bool
}

// isOffer reports whether the message has entries in format 1 only because its sender does not know the receiver's format.
func (m *message) isOffer() bool {
	return !m.isFormat2 && m.kind == kindEntries && m.sequence>>32 == format2Marker
}

func (m *message) encode() []byte {
	if !m.isFormat2 {
		buffer := byteOrder.AppendUint64([]byte{1, uint8(len(m.updates))}, m.sequence)
		for _, current := range m.updates {
			buffer = byteOrder.AppendUint32(current.AppendFormat1(buffer), uint32(current.ExpiresIn))
		}
		return buffer
	}
	buffer := byteOrder.AppendUint64([]byte{2, uint8(m.kind)}, m.sequence)
	if m.kind == kindRequest {
		buffer = byteOrder.AppendUint16(buffer, m.tunnelPort)
	} else {
		buffer = byteOrder.AppendUint16(buffer, m.pullID)
	}
	for _, current := range m.updates {
		buffer = current.appendFormat2(buffer)
	}
	if m.tableVersion == 0 {
		return append(buffer, m.signature...)
	}
	signature, grant := m.signature, m.grant
	switch {
	case len(grant) == 0 || len(buffer)+len(signature)+len(grant)+requestTrailerSize <= maxRequestSize:
	case m.prefersSignature:
		grant = nil
	default:
		signature = nil
	}
	buffer = append(append(append(buffer, signature...), grant...), uint8(len(grant)))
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
func (m *message) parseRequestBody(body []byte) {
	start := len(body) - requestTrailerSize
	if start >= 0 && bytes.HasSuffix(body, []byte(requestMarker)) && int(body[start]) <= start && byteOrder.Uint64(body[start+1:]) != 0 {
		m.tableVersion, m.isFallback, m.pullID = byteOrder.Uint64(body[start+1:]), body[start+9]&1 == 1, byteOrder.Uint16(body[start+10:])
		m.isNotMirroring, m.moveCount = body[start+9]&2 != 0, byteOrder.Uint64(body[start+12:])
		grantStart := start - int(body[start])
		m.grant, body = append(m.grant, body[grantStart:start]...), body[:grantStart]
	}
	m.signature = slices.Clone(body)
}

func (u *update) appendFormat2(buffer []byte) []byte {
	var flags uint8
	for index, isSet := range u.listFlags() {
		if *isSet {
			flags |= 1 << index
		}
	}
	sourceIP, destinationIP := u.SourceIP.ToAddr().As16(), u.DestinationIP.ToAddr().As16()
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
	if len(data) < format1HeaderSize {
		return parsed, false
	}
	parsed.sequence = byteOrder.Uint64(data[2:])
	switch {
	case data[0] == 1 && len(data) == format1HeaderSize+int(data[1])*format1EntrySize:
		parsed.kind = min(messageKind(data[1]), kindEntries)
		parsed.updates, ok = parseUpdates(data[format1HeaderSize:], format1EntrySize, parseFormat1Update)
	case data[0] == 2 && messageKind(data[1]) == kindRequest && len(data) >= format2HeaderSize && len(data) <= maxRequestSize:
		parsed.isFormat2, parsed.kind, parsed.tunnelPort = true, kindRequest, byteOrder.Uint16(data[10:])
		parsed.parseRequestBody(data[format2HeaderSize:])
		ok = true
	case data[0] == 2 && len(data)%format2EntrySize == format2HeaderSize && messageKind(data[1]) < kindRequest:
		parsed.isFormat2, parsed.kind, parsed.pullID = true, messageKind(data[1]), byteOrder.Uint16(data[10:])
		parsed.updates, ok = parseUpdates(data[format2HeaderSize:], format2EntrySize, parseFormat2Update)
	}
	return parsed, ok
}

func parseUpdates(data []byte, entrySize int, parse func([]byte) update) ([]update, bool) {
	updates := make([]update, 0, len(data)/entrySize)
	for encoded := range slices.Chunk(data, entrySize) {
		parsed := parse(encoded)
		if !parsed.IsValid() {
			return nil, false
		}
		parsed.ExpiresIn = conntrack.Seconds(byteOrder.Uint32(encoded[entrySize-4:]))
		updates = append(updates, parsed)
	}
	return updates, true
}

func parseFormat1Update(data []byte) update {
	return update{Entry: conntrack.DecodeFormat1Entry(data, byteOrder, data[conntrack.Format1KeySize])}
}

func parseFormat2Update(data []byte) (parsed update) {
	parsed.Key = conntrack.Key{
		SourcePortID: byteOrder.Uint64(data), DestinationPortID: byteOrder.Uint64(data[8:]),
		SourceIP: conntrack.NewAddress([16]byte(data[16:])), DestinationIP: conntrack.NewAddress([16]byte(data[32:])),
		SourcePort: byteOrder.Uint16(data[48:]), DestinationPort: byteOrder.Uint16(data[50:]), Protocol: data[52],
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
	parsed.Age = conntrack.Seconds(byteOrder.Uint32(data[61:]))
	return parsed
}

// subtractFromPreciseTime converts between a time on this host and an age. Only 0, which means unknown, gives 0.
func subtractFromPreciseTime(value conntrack.Microseconds) conntrack.Microseconds {
	if value == 0 {
		return 0
	}
	return max(1, conntrack.GetPreciseTime()-value)
}

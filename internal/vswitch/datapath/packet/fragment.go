package packet

const (
	maxIPv4HeaderSize = 60

	ipOptionEnd         = 0
	ipOptionNoOperation = 1
	ipOptionCopiedFlag  = 0x80
)

// Fragment splits frame, which header describes, into IP fragments of at most
// mtu bytes, and writes each to a buffer from reserve. It requires mtu >= 68.
func Fragment(frame []byte, header *Header, mtu int, reserve func(length int) []byte) {
	headers, payload := frame[:header.TransportOffset], frame[header.TransportOffset:header.End]
	var buffer [EthernetHeaderSize + maxIPv4HeaderSize]byte
	laterHeaders := appendLaterFragmentHeaders(buffer[:0], headers)
	for start := 0; start < len(payload); headers = laterHeaders {
		fragmentSize := (mtu + EthernetHeaderSize - len(headers)) &^ (fragmentUnit - 1)
		end := min(start+fragmentSize, len(payload))
		fragment := reserve(len(headers) + end - start)
		copy(fragment, headers)
		copy(fragment[len(headers):], payload[start:end])
		field := uint16((header.FragmentOffset + start) / fragmentUnit)
		if end < len(payload) || header.MoreFragments {
			field |= ipMoreFragments
		}
		ip := fragment[EthernetHeaderSize:len(headers)]
		byteOrder.PutUint16(ip[ipFragmentOffset:], field)
		setIPv4Length(ip, end-start)
		start = end
	}
}

// appendLaterFragmentHeaders copies the Ethernet and IP headers to the empty buffer, with only the
// options that have the copied flag (RFC 791, section 3.1). A malformed option ends the list.
func appendLaterFragmentHeaders(buffer, headers []byte) []byte {
	const optionsOffset = EthernetHeaderSize + IPv4HeaderSize
	buffer = append(buffer, headers[:optionsOffset]...)
	for options := headers[optionsOffset:]; len(options) > 1 && options[0] != ipOptionEnd; {
		if options[0] == ipOptionNoOperation {
			options = options[1:]
			continue
		}
		length := int(options[1])
		if length < 2 || length > len(options) {
			break
		}
		if options[0]&ipOptionCopiedFlag != 0 {
			buffer = append(buffer, options[:length]...)
		}
		options = options[length:]
	}
	for (len(buffer)-optionsOffset)%4 != 0 {
		buffer = append(buffer, ipOptionEnd)
	}
	buffer[EthernetHeaderSize] = 4<<4 | byte(len(buffer)-EthernetHeaderSize)/4
	return buffer
}

package intent

import (
	"bytes"
	"net"
	"net/netip"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/wire/flowtable"
)

// The values of apitypes.SearchItem.Match.
const (
	matchName   = "name"
	matchIP     = "ip"
	matchMAC    = "mac"
	matchDevice = "device"
	matchLabel  = "label"
)

// A searchMatch is zero if the query does not match.
type searchMatch struct {
	subject string
	isExact bool
}

// selectBetter prefers an exact match, and then m.
func (m searchMatch) selectBetter(other searchMatch) searchMatch {
	if m.subject == "" || other.isExact && !m.isExact {
		return other
	}
	return m
}

// searchedFields holds, by the name of a kind, what each searched field of its stored message is. The name is not among them.
var searchedFields = map[string][]string{
	"host": indexSearchedFields(new(storedpb.Host), map[protoreflect.Name]string{"tunnel_ip": matchIP}),
	"port": indexSearchedFields(new(storedpb.Port), map[protoreflect.Name]string{
		"id": matchDevice, "addresses": matchIP, "mac": matchMAC, "public_address": matchIP, "labels": matchLabel,
	}),
	"public_ip":  indexSearchedFields(new(storedpb.PublicIp), map[protoreflect.Name]string{"address": matchIP}),
	"virtual_ip": indexSearchedFields(new(storedpb.VirtualIp), map[protoreflect.Name]string{"address": matchIP, "public_address": matchIP}),
}

// A searchQuery has each meaning of a text in the form that records store, so that a search decodes none.
type searchQuery struct {
	text []byte // In lower case.
	// values holds the bytes of the field that matchIP, matchMAC or matchDevice selects.
	values map[string][]byte
	buffer []byte
}

func parseSearchQuery(text string) searchQuery {
	query := searchQuery{text: []byte(strings.ToLower(text)), values: map[string][]byte{}}
	if address, err := netip.ParseAddr(text); err == nil {
		query.values[matchIP] = address.Unmap().AsSlice()
	}
	if mac, err := net.ParseMAC(text); err == nil {
		query.values[matchMAC] = mac
	}
	if portID, isDevice := flowtable.ParseDeviceName(string(query.text)); isDevice {
		query.values[matchDevice] = protowire.AppendVarint(nil, portID)
	}
	return query
}

// convertToLowerCase returns a result that is valid until its next call.
func (q *searchQuery) convertToLowerCase(text []byte) []byte {
	q.buffer = append(q.buffer[:0], text...)
	for index, character := range q.buffer {
		if character >= utf8.RuneSelf {
			return bytes.ToLower(text)
		} else if 'A' <= character && character <= 'Z' {
			q.buffer[index] += 'a' - 'A'
		}
	}
	return q.buffer
}

// matchText finds the query anywhere in text. A label also matches exactly by its key or by its value.
func (q *searchQuery) matchText(subject string, text []byte) searchMatch {
	if len(text) < len(q.text) {
		return searchMatch{}
	}
	if text = q.convertToLowerCase(text); !bytes.Contains(text, q.text) {
		return searchMatch{}
	}
	key, value, _ := bytes.Cut(text, []byte("="))
	return searchMatch{subject, bytes.Equal(text, q.text) || subject == matchLabel && (bytes.Equal(key, q.text) || bytes.Equal(value, q.text))}
}

// matchRecord takes a stored message, and the element of searchedFields for its kind.
func (q *searchQuery) matchRecord(name, message []byte, subjects []string) searchMatch {
	best := q.matchText(matchName, name)
	for len(subjects) > 0 && len(message) > 0 && !best.isExact {
		number, wireType, tagSize := protowire.ConsumeTag(message)
		size := tagSize + protowire.ConsumeFieldValue(number, wireType, message[tagSize:])
		value := message[tagSize:size]
		if message = message[size:]; int(number) >= len(subjects) || subjects[number] == "" {
			continue
		}
		if wireType == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		if subject := subjects[number]; subject == matchLabel {
			best = best.selectBetter(q.matchText(subject, value))
		} else if len(q.values) > 0 && bytes.Equal(value, q.values[subject]) {
			best = searchMatch{subject, true}
		}
	}
	return best
}

// indexSearchedFields returns the values of subjects by field number.
func indexSearchedFields(message proto.Message, subjects map[protoreflect.Name]string) (indexed []string) {
	for name, subject := range subjects {
		number := int(record.GetFieldNumber(message, name))
		indexed = append(indexed, make([]string, max(0, number+1-len(indexed)))...)
		indexed[number] = subject
	}
	return indexed
}

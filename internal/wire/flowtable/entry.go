package flowtable

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
)

// Kind is the type of an entry.
type Kind uint8

// The entry kinds, in key order.
const (
	KindNetwork Kind = iota
	KindPort
	KindPeer
	KindRule
	// These need feature level 4.
	KindGateway
	KindPool
	KindMapping
	KindVirtualIP
	KindRoute
	kindCount
)

// KindCount is the number of kinds.
const KindCount = int(kindCount)

var kindNames = [kindCount]string{
	KindNetwork: "network", KindPort: "port", KindPeer: "peer", KindRule: "rule",
	KindGateway: "gateway", KindPool: "pool", KindMapping: "mapping", KindVirtualIP: "virtual_ip", KindRoute: "route",
}

func (k Kind) String() string { return kindNames[k] }

// A Key identifies an entry within its segment. ID is the id of the network
// itself, the port, the peer network or the rule.
type Key struct {
	Kind Kind
	ID   uint64
}

func (k Key) compare(other Key) int {
	return cmp.Or(cmp.Compare(k.Kind, other.Kind), cmp.Compare(k.ID, other.ID))
}

func appendKey(buffer []byte, key Key) []byte {
	return binary.AppendUvarint(append(buffer, byte(key.Kind)), key.ID)
}

func (d *decoder) readKey() Key {
	return Key{Kind: Kind(d.readBounded(uint64(kindCount - 1))), ID: d.readUvarint()}
}

// An Entry is the canonical encoding of a value of one kind, such as a Port: its key,
// then its fields in a fixed order. A later format appends fields.
type Entry string

// typicalEntrySize is the initial capacity, in bytes, of an encoding buffer.
const typicalEntrySize = 96

func beginEntry(kind Kind, id uint64) []byte {
	return appendKey(make([]byte, 0, typicalEntrySize), Key{kind, id})
}

// open returns the entry's key and a decoder for the fields that follow it.
func (e Entry) open() (Key, decoder) {
	fields := decoder{input: string(e)}
	key := fields.readKey()
	return key, fields
}

// Key returns the entry's key.
func (e Entry) Key() Key {
	key, _ := e.open()
	return key
}

// Decode returns the entry as the type that its kind names, such as Port.
func (e Entry) Decode() (any, error) {
	if err := e.validate(); err != nil {
		return nil, err
	}
	switch e.Key().Kind {
	case KindNetwork:
		return e.decodeNetwork(), nil
	case KindPort:
		return e.decodePort(), nil
	case KindPeer:
		return e.decodePeer(), nil
	case KindRule:
		return e.decodeRule(), nil
	case KindGateway:
		return e.decodeGateway(), nil
	case KindPool:
		return e.decodePool(), nil
	case KindMapping:
		return e.decodeMapping(), nil
	case KindVirtualIP:
		return e.decodeVirtualIP(), nil
	case KindRoute:
		return e.decodeRoute(), nil
	default:
		return nil, fmt.Errorf("entries of kind %d have no decoder", e.Key().Kind)
	}
}

// validate checks the encoding. The decode methods require a valid entry.
func (e Entry) validate() error {
	key, fields := e.open()
	switch key.Kind {
	case KindNetwork:
		fields.readNetwork(key.ID)
	case KindPort:
		fields.skipPort()
	case KindPeer:
		fields.readPrefixes()
	case KindRule:
		fields.readRule(key.ID)
	case KindGateway:
		fields.readWholeBinding()
	case KindPool:
		fields.readPrefix()
	case KindMapping:
		fields.skipMapping(key.ID)
	case KindVirtualIP:
		fields.readVirtualIP(key.ID)
	case KindRoute:
		fields.readRoute(key.ID)
	default:
		fields.fail("the kind has no decoder")
	}
	if err := fields.finish(); err != nil {
		return fmt.Errorf("%s entry %d: %w", key.Kind, key.ID, err)
	}
	return nil
}

// Network is the header entry of a segment.
type Network struct {
	ID         uint64         `json:"id"`
	TenantID   uint64         `json:"tenant_id"`
	MTU        uint16         `json:"mtu"`
	CIDRs      []netip.Prefix `json:"cidrs"`
	DNSServers []netip.Addr   `json:"dns_servers,omitempty"`
	// DNSDomain is in lower case and has no final dot. See GetDNSDomain.
	DNSDomain         string `json:"dns_domain,omitempty"`
	OmitsDefaultRoute bool   `json:"omits_default_route,omitzero"`
}

// Encode returns the network's entry.
func (n Network) Encode() Entry {
	buffer := binary.AppendUvarint(beginEntry(KindNetwork, n.ID), n.TenantID)
	buffer = binary.AppendUvarint(buffer, uint64(n.MTU))
	buffer = appendList(buffer, n.CIDRs, appendPrefix)
	buffer = appendTaggedString(appendList(buffer, n.DNSServers, appendAddress), tagDNSDomain, n.DNSDomain)
	if n.OmitsDefaultRoute {
		buffer = append(buffer, tagOmitsDefaultRoute)
	}
	return Entry(buffer)
}

func (d *decoder) readNetwork(id uint64) Network {
	return Network{
		ID: id, TenantID: d.readUvarint(), MTU: d.readUint16(), CIDRs: d.readPrefixes(), DNSServers: d.readAddresses(),
		DNSDomain: d.readTaggedString(tagDNSDomain), OmitsDefaultRoute: d.readTag(tagOmitsDefaultRoute),
	}
}

func (e Entry) decodeNetwork() Network {
	key, fields := e.open()
	return fields.readNetwork(key.ID)
}

// A Peer entry routes the CIDRs of a directly peered network to its segment.
type Peer struct {
	NetworkID uint64         `json:"network_id"`
	CIDRs     []netip.Prefix `json:"cidrs"`
}

// Encode returns the peer's entry.
func (p Peer) Encode() Entry {
	return Entry(appendList(beginEntry(KindPeer, p.NetworkID), p.CIDRs, appendPrefix))
}

func (e Entry) decodePeer() Peer {
	key, fields := e.open()
	return Peer{NetworkID: key.ID, CIDRs: fields.readPrefixes()}
}

func (d *decoder) readPrefixes() (prefixes []netip.Prefix) {
	for range d.readCount() {
		prefixes = append(prefixes, d.readPrefix())
	}
	return prefixes
}

func (d *decoder) readAddresses() (addresses []netip.Addr) {
	for range d.readCount() {
		addresses = append(addresses, d.readAddress())
	}
	return addresses
}

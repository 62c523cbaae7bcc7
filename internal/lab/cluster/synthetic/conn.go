package synthetic

import (
	"fmt"
	"net"
	"net/netip"
	"time"

	"norvale.example/fabric/client"
)

const maxDatagramSize = 16 << 10

// An Identity holds the values with which a port sends and receives.
type Identity struct {
	ID  uint64
	MAC [6]byte
	IP  netip.Addr
}

// ParseIdentity returns the identity of a port as the API reported it.
func ParseIdentity(port client.Port) (Identity, error) {
	mac, err := net.ParseMAC(port.MAC)
	if err != nil || len(mac) != 6 {
		return Identity{}, fmt.Errorf("port %q: mac=%q, expected an Ethernet address", port.Name, port.MAC)
	}
	ip, err := netip.ParseAddr(port.IP)
	if err != nil || !ip.Is4() {
		return Identity{}, fmt.Errorf("port %q: ip=%q, expected an IPv4 address", port.Name, port.IP)
	}
	return Identity{ID: port.ID, MAC: [6]byte(mac), IP: ip}, nil
}

// NewUDPDatagram returns a UDP packet that source sends to destination. It panics unless both
// ports have valid addresses, as the ports in API replies do.
func NewUDPDatagram(source, destination client.Port, sourcePort, destinationPort uint16, payload string) Datagram {
	sender, receiver := mustParseIdentity(source), mustParseIdentity(destination)
	return Datagram{PortID: sender.ID, Packet: Packet{
		SourceMAC: sender.MAC, DestinationMAC: receiver.MAC, SourceIP: sender.IP, DestinationIP: receiver.IP,
		Protocol: UDP, SourcePort: sourcePort, DestinationPort: destinationPort, Payload: []byte(payload),
	}}
}

func mustParseIdentity(port client.Port) Identity {
	identity, err := ParseIdentity(port)
	if err != nil {
		panic(err)
	}
	return identity
}

// A Conn sends and receives for all synthetic ports of one switch. It is safe for one sending and
// one receiving goroutine.
type Conn struct {
	socket        *net.UDPConn
	switchAddress netip.AddrPort
}

// Dial binds peerAddress. The socket is not connected, so a stopped switch causes loss and no error.
func Dial(peerAddress, switchAddress netip.AddrPort) (*Conn, error) {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(peerAddress))
	if err != nil {
		return nil, err
	}
	return &Conn{socket: socket, switchAddress: switchAddress}, nil
}

// Send injects the datagram's packet at port datagram.PortID.
func (conn *Conn) Send(datagram Datagram) error {
	_, err := conn.socket.WriteToUDPAddrPort(datagram.Append(nil), conn.switchAddress)
	return err
}

// Receive returns the next delivered packet, or os.ErrDeadlineExceeded after timeout. It answers the polls for virtual IPs.
func (conn *Conn) Receive(timeout time.Duration) (Datagram, error) {
	buffer := make([]byte, maxDatagramSize)
	if err := conn.socket.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return Datagram{}, err
	}
	for {
		length, source, err := conn.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return Datagram{}, err
		}
		reply := AnswerPoll(buffer[:length])
		if reply == nil {
			return Parse(buffer[:length])
		}
		_, _ = conn.socket.WriteToUDPAddrPort(reply, source) // The switch polls again.
	}
}

// Close releases the peer address.
func (conn *Conn) Close() error { return conn.socket.Close() }

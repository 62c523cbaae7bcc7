package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// serveLookup answers one DNS query in TCP framing after delay. Only a query of type A gets a record, which has address.
func serveLookup(connection net.Conn, address netip.Addr, delay time.Duration) {
	const headerSize, typeA = 12, 1
	defer connection.Close()
	buffer := make([]byte, 512)
	if _, err := connection.Read(buffer); err != nil {
		return
	}
	message := buffer[2:]
	nameEnd := headerSize + bytes.IndexByte(message[headerSize:], 0) + 1
	message = message[:nameEnd+4]
	copy(message[2:], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}) // Flags, and the four sections' record counts.
	if binary.BigEndian.Uint16(message[nameEnd:]) == typeA {
		message[7] = 1
		message = append(append(message, 0xc0, headerSize, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4), address.AsSlice()...)
	}
	time.Sleep(delay)
	_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(message))), message...))
}

func TestSlowLookupPreventsNeitherStreamsNorCalls(t *testing.T) {
	const lookupDuration = 1500 * time.Millisecond
	_, client, server := newPair(t)
	address, previous := netip.MustParseAddrPort(server.Address()), net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = previous })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go serveLookup(remote, address.Addr(), lookupDuration)
		return local, nil
	}}
	client.SetPeers(map[string]string{serverName: fmt.Sprint("replica.test.:", address.Port())})
	server.HandleCall(transport.KindStatus, func(context.Context, string, []byte) ([]byte, error) { return nil, nil })
	transporttest.Run(t, server)
	transporttest.Run(t, client)
	testutil.WaitUntil(t, "a stream is connected", func() bool { return client.Send(serverName, transport.KindStatus, nil) })
	testutil.WaitUntil(t, "a call succeeds", func() bool {
		ctx, cancel := client.WithCallTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.Call(ctx, serverName, transport.KindStatus, nil)
		return err == nil
	})
	ctx, cancel := client.WithAddressTimeout(t.Context(), server.Address(), time.Second)
	defer cancel()
	deadline, _ := ctx.Deadline()
	require.LessOrEqual(t, time.Until(deadline), time.Second, "timeout for an address that needs no lookup")
}

// A slowListener stretches the first write on each connection, which is the server's part of the handshake, over 6 s.
type slowListener struct{ net.Listener }

func (l slowListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return &slowConnection{Conn: socket}, err
}

type slowConnection struct {
	net.Conn
	delayedByteCount int
}

func (c *slowConnection) Write(data []byte) (writtenCount int, _ error) {
	for ; c.delayedByteCount < 12; c.delayedByteCount++ {
		time.Sleep(500 * time.Millisecond)
		count, _ := c.Conn.Write(data[writtenCount : writtenCount+1]) // The last write reports an error.
		writtenCount += count
	}
	count, err := c.Conn.Write(data[writtenCount:])
	return writtenCount + count, err
}

func TestSlowHandshakePreventsNeitherStreamsNorCalls(t *testing.T) {
	testutil.Simulate(t, testSlowHandshakePreventsNeitherStreamsNorCalls)
}

func testSlowHandshakePreventsNeitherStreamsNorCalls(t *testing.T) {
	cluster := transporttest.NewCluster(t)
	config := cluster.NewConfig(1, pki.Identity{Role: pki.RoleReplica, Name: serverName})
	config.Listener = slowListener{config.Listener}
	client, server := cluster.NewTransport(0), transport.New(config)
	client.SetPeers(map[string]string{serverName: server.Address()})
	server.HandleCall(transport.KindStatus, func(context.Context, string, []byte) ([]byte, error) { return nil, nil })
	transporttest.Run(t, server)
	transporttest.Run(t, client)
	testutil.WaitUntil(t, "a stream is connected", func() bool { return client.Send(serverName, transport.KindStatus, nil) })
	testutil.WaitUntil(t, "a call succeeds", func() bool {
		ctx, cancel := client.WithAddressTimeout(t.Context(), server.Address(), time.Second)
		defer cancel()
		_, err := client.Call(ctx, serverName, transport.KindStatus, nil)
		return err == nil
	})
}

func TestHandshakeOfASilentPeerExtendsNoSharedTimeout(t *testing.T) {
	testutil.Simulate(t, testHandshakeOfASilentPeerExtendsNoSharedTimeout)
}

func testHandshakeOfASilentPeerExtendsNoSharedTimeout(t *testing.T) {
	cluster := transporttest.NewCluster(t)
	config := cluster.NewConfig(1, pki.Identity{Role: pki.RoleReplica, Name: serverName})
	config.Listener = slowListener{config.Listener}
	client, server := cluster.NewTransport(0), transport.New(config)
	client.SetPeers(map[string]string{serverName: server.Address()})
	transporttest.Run(t, server)
	transporttest.Run(t, client)
	isTimeoutExtended := func() bool {
		ctx, cancel := client.WithCallTimeout(t.Context(), 0)
		defer cancel()
		deadline, _ := ctx.Deadline()
		return time.Until(deadline) > 6*time.Second
	}
	testutil.WaitUntil(t, "a stream is connected", func() bool { return client.Send(serverName, transport.KindStatus, nil) })
	require.False(t, isTimeoutExtended())

	server.SetPeers(map[string]string{client.Name(): client.Address()})
	testutil.WaitUntil(t, "the handshake of a responsive peer extends the timeout", func() bool {
		return server.Send(client.Name(), transport.KindStatus, nil) && isTimeoutExtended()
	})
}

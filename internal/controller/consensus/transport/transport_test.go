package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

const clientName, serverName = "replica-0", "replica-1"

func newPair(t *testing.T) (cluster *transporttest.Cluster, client, server *transport.Transport) {
	cluster = transporttest.NewCluster(t)
	client, server = cluster.NewTransport(0), cluster.NewTransport(1)
	client.SetPeers(map[string]string{serverName: server.Address()})
	return cluster, client, server
}

func TestMessagesArriveInOrderAcrossRestart(t *testing.T) {
	cluster, client, server := newPair(t)
	var connectCount, lastReceived atomic.Uint64
	client.OnConnect(func(string) { connectCount.Add(1) })
	transporttest.Run(t, client)
	var sequence uint64
	for startCount := range uint64(2) {
		server.HandleMessage(transport.KindStatus, func(from string, payload []byte) {
			assert.Equal(t, clientName, from)
			received := binary.BigEndian.Uint64(payload)
			assert.Less(t, lastReceived.Swap(received), received)
		})
		stop := transporttest.Run(t, server)
		expected := sequence + 1000
		testutil.WaitUntil(t, "messages arrive", func() bool {
			for range 500 {
				sequence++
				client.Broadcast(transport.KindStatus, binary.BigEndian.AppendUint64(nil, sequence))
			}
			return lastReceived.Load() >= expected
		})
		require.Greater(t, connectCount.Load(), startCount)
		stop()
		server = cluster.NewTransport(1)
	}
}

func TestConnectedReplicaIsKnown(t *testing.T) {
	testutil.Simulate(t, testConnectedReplicaIsKnown)
}

func testConnectedReplicaIsKnown(t *testing.T) {
	_, client, server := newPair(t)
	var hasDisconnected atomic.Bool
	server.OnDisconnect(func(name string) { hasDisconnected.Store(name == clientName) })
	stopClient := transporttest.Run(t, client)
	transporttest.Run(t, server)
	testutil.WaitUntil(t, "the server knows the client's address", func() bool {
		client.Broadcast(transport.KindStatus, nil)
		return server.ListKnownPeers()[clientName] == client.Address() && server.IsResponsive(clientName)
	})
	stopClient()
	testutil.WaitUntil(t, "the server reports the disconnection", hasDisconnected.Load)
	testutil.WaitUntil(t, "the client is unresponsive", func() bool { return !server.IsResponsive(clientName) })
}

func TestCalls(t *testing.T) {
	cluster, client, server := newPair(t)
	server.HandleCall(transport.KindStatus, func(_ context.Context, from string, request []byte) ([]byte, error) {
		assert.Equal(t, clientName, from)
		if len(request) == 0 {
			return nil, errors.New("empty request")
		}
		return bytes.Repeat(request, 100_000), nil
	})
	transporttest.Run(t, server)
	testutil.WaitUntil(t, "a response of several frames arrives", func() bool {
		response, err := client.Call(t.Context(), serverName, transport.KindStatus, []byte("request"))
		return err == nil && string(response) == strings.Repeat("request", 100_000)
	})
	for expected, request := range map[string]transport.Request{
		"remote error: empty request": {Kind: transport.KindStatus},
		"is not supported":            {Kind: transport.KindDiagnostics},
		`expected "replica-9"`:        {Kind: transport.KindStatus, Name: "replica-9"},
	} {
		request.Address = server.Address()
		testutil.WaitUntil(t, "the call fails with "+expected, func() bool {
			err := client.CallTransfer(t.Context(), request, io.Discard)
			require.Error(t, err)
			return strings.Contains(err.Error(), expected)
		})
	}

	host := transport.New(cluster.NewConfig(2, pki.Identity{Role: pki.RoleHost, Name: "host", ID: 1}))
	request := transport.Request{Address: server.Address(), Kind: transport.KindStatus, Body: []byte("request")}
	require.Error(t, host.CallTransfer(t.Context(), request, io.Discard), "call with a host certificate")
}

// The receiver stops reading, so that a direct write meets a full socket.
func TestMessagesStayInOrderWhenTheSocketIsFull(t *testing.T) {
	const messageCount = 3000
	_, client, server := newPair(t)
	var connectCount, gapCount, lastReceived atomic.Uint64
	var readGate sync.RWMutex
	client.OnConnect(func(string) { connectCount.Add(1) })
	server.HandleMessage(transport.KindStatus, func(_ string, payload []byte) {
		readGate.RLock()
		defer readGate.RUnlock()
		received := binary.BigEndian.Uint64(payload)
		if lastReceived.Swap(received) != received-1 {
			gapCount.Add(1)
		}
	})
	transporttest.Run(t, client)
	transporttest.Run(t, server)
	testutil.WaitUntil(t, "the client is connected", func() bool { return connectCount.Load() > 0 })
	// On a loaded machine, the receive window stays closed for longer than the default user timeout.
	require.NoError(t, client.SetUserTimeout(serverName, testutil.Timeout))
	var sequence uint64
	sendMessage := func(size int) bool {
		sequence++
		payload := make([]byte, size)
		binary.BigEndian.PutUint64(payload, sequence)
		return client.Send(serverName, transport.KindStatus, payload)
	}
	isComplete := true
	readGate.Lock()
	for index := range messageCount {
		isComplete = isComplete && sendMessage(5000+index)
	}
	readGate.Unlock()
	require.True(t, isComplete)
	testutil.WaitUntil(t, "the stream is drained", func() bool {
		require.True(t, sendMessage(20_000))
		return lastReceived.Load() >= messageCount
	})
	require.Zero(t, gapCount.Load())
	require.EqualValues(t, 1, connectCount.Load())
}

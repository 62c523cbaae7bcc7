package migration

import (
	"encoding/hex"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// The first two messages have newUpdate(0x1234, conntrack.TCPEstablished).
const (
	offerMessage   = "01 01 fab1c00200000009  0000000000000007 0000000000000064 00000000 00000000 1234 0000 06 03 00000064"
	entriesMessage = `02 01 0000000000000009 0000  0000000000000007 0000000000000064
		00000000000000000000ffff00000000 00000000000000000000ffff00000000 1234 0000 06 04 05 17 38 000004d2 00000005 00000064`
	signedRequestMessage = "02 03 0000000000000063 17c1 300404000400 0000000000000007 3000 0a 0000000000000007 01 0002 0000000000000003 fab1c003"
)

func decodeHex(t testing.TB, text string) []byte {
	data, err := hex.DecodeString(strings.Join(strings.Fields(text), ""))
	require.NoError(t, err)
	return data
}

func TestMessageFormat(t *testing.T) {
	sent := message{kind: kindEntries, sequence: 9, updates: []update{newUpdate(0x1234, conntrack.TCPEstablished)}}
	require.Equal(t, decodeHex(t, entriesMessage), sent.encode())
}

func TestMessageKeepsPublicPort(t *testing.T) {
	sent := message{kind: kindEntries, sequence: 9, updates: []update{newUpdate(0x1234, conntrack.TCPEstablished)}}
	sent.updates[0].DestinationPortID, sent.updates[0].PublicPort = flowtable.NewOutsideID(5, true), 1030
	actual, ok := parseMessage(sent.encode())
	require.True(t, ok)
	require.Equal(t, sent, actual)
}

func TestSignatureInRequestOfPreviousReleaseIsIgnored(t *testing.T) {
	actual, ok := parseMessage(decodeHex(t, signedRequestMessage))
	require.True(t, ok)
	require.Equal(t, message{
		kind: kindRequest, sequence: clusterID, tunnelPort: packet.GenevePort, grant: decodeHex(t, "0000000000000007 3000"),
		tableVersion: 7, isFallback: true, pullID: 2, moveCount: 3,
	}, actual)
}

func TestMessageKeepsMarkOfReversedExchange(t *testing.T) {
	for _, wasReversed := range []bool{false, true} {
		entry := conntrack.Entry{Key: newSimulatedFlow(packet.ProtocolUDP, 1).key, WasReversed: wasReversed}
		sent := message{kind: kindEntries, updates: []update{{Entry: entry}}}
		parsed, ok := parseMessage(sent.encode())
		require.True(t, ok)
		require.Equal(t, sent, parsed)
	}
}

func TestOfferOfPreviousReleaseIsAnsweredAndNotImported(t *testing.T) {
	runWithHosts(t, func(t *testing.T, peer, host, _ *testHost) {
		sentMessages := make(chan []byte, 100)
		host.config.Send = func(_ netio.Address, _ uint64, data []byte) { sentMessages <- data }
		host.bindPort(clientPortID, nil, peer, host)
		for len(sentMessages) > 0 {
			require.EqualValues(t, formatVersion, (<-sentMessages)[0])
		}
		require.NoError(t, host.HandleMessage(peer.getSource(), clientPortID, decodeHex(t, offerMessage)))
		require.Equal(t, decodeHex(t, "02 00 0000000000000000 0000"), <-sentMessages)
		require.Zero(t, host.connections.Len())

		require.NoError(t, host.HandleMessage(peer.getSource(), clientPortID, decodeHex(t, "01 00 0000000000000000")))
		synctest.Wait()
		require.Len(t, sentMessages, 1, "the acknowledgment of startSequence causes a retransmission")
	})
}

func FuzzParseMessage(f *testing.F) {
	for _, text := range []string{offerMessage, entriesMessage, signedRequestMessage} {
		f.Add(decodeHex(f, text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, ok := parseMessage(data)
		if !ok || parsed.kind == kindOffer {
			return
		}
		encoded := parsed.encode()
		require.True(t, len(encoded) == len(data) || parsed.kind == kindRequest || data[0] == offerVersion)
		reparsed, ok := parseMessage(encoded)
		require.True(t, ok)
		require.Equal(t, encoded, reparsed.encode())
	})
}

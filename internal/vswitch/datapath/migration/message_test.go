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
)

// Both messages have newUpdate(0x1234, conntrack.TCPEstablished).
const (
	format1Message = "01 01 0000000000000009  0000000000000007 0000000000000064 00000000 00000000 1234 0000 06 03 00000064"
	format2Message = `02 01 0000000000000009 0000  0000000000000007 0000000000000064
		00000000000000000000ffff00000000 00000000000000000000ffff00000000 1234 0000 06 04 05 17 38 000004d2 00000005 00000064`
)

func decodeHex(t testing.TB, text string) []byte {
	data, err := hex.DecodeString(strings.Join(strings.Fields(text), ""))
	require.NoError(t, err)
	return data
}

func TestMessageFormats(t *testing.T) {
	sent := message{kind: kindEntries, sequence: 9, updates: []update{newUpdate(0x1234, conntrack.TCPEstablished)}}
	require.Equal(t, decodeHex(t, format1Message), sent.encode())
	sent.isFormat2 = true
	require.Equal(t, decodeHex(t, format2Message), sent.encode())
}

func TestMessageKeepsMarkOfReversedExchange(t *testing.T) {
	for _, wasReversed := range []bool{false, true} {
		entry := conntrack.Entry{Key: newSimulatedFlow(packet.ProtocolUDP, 1).key, WasReversed: wasReversed}
		sent := message{isFormat2: true, kind: kindEntries, updates: []update{{Entry: entry}}}
		parsed, ok := parseMessage(sent.encode())
		require.True(t, ok)
		require.Equal(t, sent, parsed)
	}
}

func TestMigrationWithPeerOfFormat1(t *testing.T) {
	runWithHosts(t, func(t *testing.T, host, peer, _ *testHost) {
		sentMessages := make(chan []byte, 100)
		host.config.Send = func(_ netio.Address, _ uint64, data []byte) { sentMessages <- data }
		host.bindPort(clientPortID, nil, host, peer)
		receivedCount := 0
		for len(sentMessages) > 0 {
			data := <-sentMessages
			require.EqualValues(t, 1, data[0], "format version")
			require.Len(t, data, 10+34*int(data[1]))
			receivedCount += int(data[1])
			if data[1] > 0 {
				require.NoError(t, host.HandleMessage(peer.getSource(), clientPortID, append([]byte{1, 0}, data[2:10]...)))
			}
			synctest.Wait()
		}
		require.Equal(t, entryCount, receivedCount)

		require.NoError(t, host.HandleMessage(peer.getSource(), clientPortID, decodeHex(t, format1Message)))
		require.Equal(t, decodeHex(t, "01 00 0000000000000009"), <-sentMessages)
		require.True(t, host.connections.Contains(newUpdate(0x1234, 0).Key, 1))
	})
}

func FuzzParseMessage(f *testing.F) {
	f.Add(decodeHex(f, format1Message))
	f.Add(decodeHex(f, format2Message))
	f.Add(decodeHex(f, "02 03 0000000000000063 17c1 300404000400"))
	f.Add(decodeHex(f, "02 03 0000000000000063 17c1 300404000400 00 0000000000000007 01 0002 0000000000000003 fab1c003"))
	f.Add(decodeHex(f, "02 03 0000000000000063 17c1 300404000400 0000000000000007 3000 0a 0000000000000007 01 0002 0000000000000003 fab1c003"))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, ok := parseMessage(data)
		if !ok {
			return
		}
		encoded := parsed.encode()
		require.Len(t, encoded, len(data))
		reparsed, ok := parseMessage(encoded)
		require.True(t, ok)
		require.Equal(t, encoded, reparsed.encode())
	})
}

package protocol

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/framing"
)

// A scriptedConnection reads a fixed input.
type scriptedConnection struct {
	net.Conn
	input  io.Reader
	output bytes.Buffer
}

func (c *scriptedConnection) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c *scriptedConnection) Write(data []byte) (int, error)  { return c.output.Write(data) }

func TestLargestRequestReachesTheServerBeforeItsKeyExchange(t *testing.T) {
	expected := NewAdmissionRequest(flowtable.BuildTable(math.MaxUint64, math.MaxUint64), make([]byte, maxCommitProofSize), math.MaxUint16)
	expected.DigestLow, expected.IsStandby, expected.HasStream, expected.StalenessMilliseconds = 1, true, true, math.MaxUint32
	transport := &scriptedConnection{input: new(bytes.Buffer)}
	require.ErrorIs(t, NewClient(transport, &tls.Config{ServerName: "replica"}).CompleteHandshake(expected, func(*AdmissionStatus) error { return nil }), io.EOF)

	var actual *AdmissionRequest
	server := tls.Server(&scriptedConnection{input: &transport.output}, &tls.Config{
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			actual = FindAdmissionRequest(hello.SupportedProtos)
			return nil, errors.New("refused")
		},
	})
	require.ErrorContains(t, server.Handshake(), "refused")
	require.Equal(t, expected.String(), actual.String())
}

func FuzzFindAdmissionRequest(f *testing.F) {
	f.Add("\x08\x01\x38\x01")
	f.Add("\x22\xff")
	f.Fuzz(func(t *testing.T, encoded string) {
		require.Nil(t, FindAdmissionRequest([]string{"h2" + encoded}))
		if request := FindAdmissionRequest([]string{"h2", admissionPrefix + encoded}); request != nil {
			require.LessOrEqual(t, len(request.CommitProof), len(encoded))
		}
	})
}

func FuzzStatusFilter(f *testing.F) {
	queued, _ := framing.AppendMessage(nil, &AdmissionStatus{StalenessMilliseconds: 5})
	refused, _ := framing.AppendMessage(queued, &AdmissionStatus{Refusal: "overloaded", RetryMilliseconds: math.MaxUint32})
	f.Add(refused)
	f.Add(append(queued[:len(queued):len(queued)], "\x16\x03\x03\x00\x01\x00"...))
	f.Add([]byte{0, 255, 255, 255})
	f.Fuzz(func(t *testing.T, input []byte) {
		filter := NewClient(&scriptedConnection{input: bytes.NewReader(input)}, nil).transport
		filter.handleStatus = func(status *AdmissionStatus) error {
			require.Empty(t, status.Refusal)
			return nil
		}
		records, err := io.ReadAll(filter)
		if refusal, isRefused := errors.AsType[*RefusalError](err); isRefused {
			require.LessOrEqual(t, refusal.RetryDelay, MaxRetryDelay)
		}
		require.True(t, bytes.HasSuffix(input, records))
		require.True(t, len(records) == 0 || records[0] != 0)
	})
}

package framing

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func appendFrame(stream, payload []byte) []byte {
	return append(AppendHeader(stream, len(payload)), payload...)
}

func TestReaderReturnsFramesForAnyReadSize(t *testing.T) {
	var stream []byte
	var payloads [][]byte
	for index, size := range []int{0, 1, 508, 509, 600, pooledBufferSize - HeaderSize, 100_000, 1000, 3, 0} {
		payloads = append(payloads, bytes.Repeat([]byte{byte(index)}, size))
		stream = appendFrame(stream, payloads[index])
	}
	for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		reader := NewReader(wrap(bytes.NewReader(stream)), 100_000)
		for _, expected := range payloads {
			actual, err := reader.ReadFrame()
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		_, err := reader.ReadFrame()
		require.Equal(t, io.EOF, err)
		require.LessOrEqual(t, len(reader.buffer), ownBufferSize)
	}
}

func TestReaderResumesAfterTimeout(t *testing.T) {
	source := bytes.NewReader(appendFrame(nil, []byte("payload")))
	reader := NewReader(iotest.TimeoutReader(iotest.OneByteReader(source)), 7)
	_, err := reader.ReadFrame()
	require.ErrorIs(t, err, iotest.ErrTimeout)
	actual, err := reader.ReadFrame()
	require.NoError(t, err)
	require.Equal(t, "payload", string(actual))
}

func TestReaderRefusesInvalidFrames(t *testing.T) {
	frame := appendFrame(nil, []byte("payload"))
	_, err := NewReader(bytes.NewReader(frame), 6).ReadFrame()
	require.ErrorIs(t, err, ErrTooLarge)
	_, err = NewReader(bytes.NewReader(frame[:6]), 7).ReadFrame()
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func FuzzReader(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, []byte("first")), nil))
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := NewReader(bytes.NewReader(stream), 1<<16)
		var encoded []byte
		for payload, err := reader.ReadFrame(); err == nil; payload, err = reader.ReadFrame() {
			encoded = appendFrame(encoded, payload)
		}
		require.True(t, bytes.HasPrefix(stream, encoded))
	})
}

func TestReleasedFrameFreesItsBufferAndLosesNoByte(t *testing.T) {
	payloads := [][]byte{make([]byte, 4*ownBufferSize), []byte("next"), make([]byte, 2*ownBufferSize)}
	var stream []byte
	for _, payload := range payloads {
		stream = append(AppendHeader(stream, len(payload)), payload...)
	}
	reader := NewReader(bytes.NewReader(stream), len(stream))
	for _, expected := range payloads {
		actual, err := reader.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		reader.ReleaseFrame()
	}
	require.Len(t, reader.buffer, ownBufferSize)
}

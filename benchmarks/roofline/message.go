package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	messageSize  = 128
	dialInterval = 200 * time.Millisecond
	startTimeout = 10 * time.Minute
)

// Values of message.kind. An index is that of a change in the schedule, unless a comment says otherwise.
const (
	kindPing     = iota // It is echoed.
	kindDelta           // It covers all changes up to its index. A responder with a store echoes it after a durable write.
	kindHello           // A responder's first message. The index is that of its host.
	kindAppend          // It covers all changes up to its index, as the next two kinds do.
	kindAppended        // The value is the index of the voter.
	kindCommitted
	kindAcknowledged // All of one member's responders have the change.
	kindLoad         // The index is a number of deltas, and the value the highest load of an event loop.
)

// A message takes messageSize bytes on a connection.
type message struct {
	kind         byte
	index, value int
}

func (m message) appendTo(buffer []byte) []byte {
	var encoded [messageSize]byte
	encoded[0] = m.kind
	binary.BigEndian.PutUint64(encoded[1:], uint64(m.index))
	binary.BigEndian.PutUint64(encoded[9:], uint64(m.value))
	return append(buffer, encoded[:]...)
}

func decodeMessage(encoded []byte) message {
	return message{encoded[0], int(binary.BigEndian.Uint64(encoded[1:])), int(binary.BigEndian.Uint64(encoded[9:]))}
}

// sendMessage ignores errors, because the connection's reader gets them too.
func sendMessage(m message, connections ...net.Conn) {
	encoded := m.appendTo(nil)
	for _, connection := range connections {
		_, _ = connection.Write(encoded)
	}
}

func readMessage(reader io.Reader) (message, error) {
	var encoded [messageSize]byte
	_, err := io.ReadFull(reader, encoded[:])
	return decodeMessage(encoded[:]), err
}

// receiveMessages returns when connection ends.
func receiveMessages(connection net.Conn, handle func(message)) error {
	for reader := bufio.NewReader(connection); ; {
		m, err := readMessage(reader)
		if err != nil {
			return err
		}
		handle(m)
	}
}

func dialUntilListening(address string) (net.Conn, error) {
	return backoff.Retry(context.Background(), func() (net.Conn, error) { return net.Dial("tcp4", address) },
		backoff.WithBackOff(backoff.NewConstantBackOff(dialInterval)), backoff.WithMaxElapsedTime(startTimeout))
}

func acceptConnections(address string, count int) ([]net.Conn, error) {
	listener, err := net.Listen("tcp4", address)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	time.AfterFunc(startTimeout, func() { listener.Close() })
	connections := make([]net.Conn, count)
	for index := range connections {
		connections[index], err = listener.Accept()
		if err != nil {
			return nil, fmt.Errorf("accepted %d of %d connections within %s: %w", index, count, startTimeout, err)
		}
	}
	return connections, nil
}

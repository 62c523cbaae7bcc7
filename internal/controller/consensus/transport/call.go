package transport

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// The frame tags of a call: one data frame as the request, then data frames and an end or error
// frame as the response.
const (
	tagData byte = iota
	tagEnd
	tagError
)

const (
	// MaxChunkSize is small enough for a frame to cross a link of 10 kbit/s within callIdleTimeout.
	MaxChunkSize = 16_000
	// callIdleTimeout bounds the wait for each frame of a response.
	callIdleTimeout = 15 * time.Second
)

// A TransferHandler answers a call by writing to response. Its context ends if the caller disconnects.
type TransferHandler func(ctx context.Context, from string, request []byte, response io.Writer) error

// HandleTransfer registers the handler for calls of kind.
func (t *Transport) HandleTransfer(kind Kind, handler TransferHandler) {
	t.transferHandlers[kind] = handler
}

// HandleCall is like HandleTransfer for a response that fits in memory.
func (t *Transport) HandleCall(kind Kind, handler func(ctx context.Context, from string, request []byte) ([]byte, error)) {
	t.HandleTransfer(kind, func(ctx context.Context, from string, request []byte, writer io.Writer) error {
		response, err := handler(ctx, from, request)
		if err == nil {
			_, err = writer.Write(response)
		}
		return err
	})
}

// HandleLongCall is like HandleCall for a handler that limits its own duration. Empty frames keep the caller waiting meanwhile.
func (t *Transport) HandleLongCall(kind Kind, handler func(ctx context.Context, from string, request []byte) ([]byte, error)) {
	t.HandleTransfer(kind, func(ctx context.Context, from string, request []byte, writer io.Writer) error {
		var sender sync.WaitGroup
		done := make(chan struct{})
		sender.Go(func() { sendKeepalives(writer, done) })
		response, err := handler(ctx, from, request)
		close(done)
		sender.Wait()
		if err == nil {
			_, err = writer.Write(response)
		}
		return err
	})
}

func sendKeepalives(response io.Writer, done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-time.After(callIdleTimeout / 3):
			_, _ = response.Write(nil) // A broken connection also fails the handler's response.
		}
	}
}

// Call sends request to the replica of the peer set that has name, and returns its response.
func (t *Transport) Call(ctx context.Context, name string, kind Kind, request []byte) ([]byte, error) {
	t.mutex.RLock()
	address, found := t.addresses[name]
	t.mutex.RUnlock()
	if !found {
		return nil, fmt.Errorf("replica %q is not a peer", name)
	}
	var response bytes.Buffer
	err := t.CallTransfer(ctx, Request{Name: name, Address: address, Kind: kind, Body: request}, &response)
	return response.Bytes(), err
}

// A Request is a call to the replica at Address, which need not be in the peer set.
type Request struct {
	Name    string // If not empty, the replica's certificate must have this name.
	Address string
	Kind    Kind
	Body    []byte
}

// CallTransfer sends request and copies the handler's output to response.
func (t *Transport) CallTransfer(ctx context.Context, request Request, response io.Writer) error {
	connection, err := t.dialPeer(ctx, request.Name, request.Address, request.Kind)
	if err == nil {
		defer connection.abort()
		err = connection.writeFrame(tagData, request.Body)
	}
	if err == nil {
		err = copyResponse(response, connection)
	}
	if err != nil {
		return fmt.Errorf("call replica at %s: %w", request.Address, cmp.Or(ctx.Err(), err))
	}
	return nil
}

func copyResponse(response io.Writer, connection *connection) error {
	for isFirstFrame := true; ; isFirstFrame = false {
		if err := connection.SetReadDeadline(time.Now().Add(callIdleTimeout)); err != nil {
			return err
		}
		tag, body, err := connection.readFrame()
		if err != nil || tag == tagEnd {
			return err
		}
		if tag != tagData {
			return fmt.Errorf("remote error: %s", body)
		}
		if isFirstFrame {
			// From here on, a new call after a short outage would discard progress.
			if err := connection.socket.SetUserTimeout(callIdleTimeout); err != nil {
				return err
			}
		}
		if _, err := response.Write(body); err != nil {
			return err
		}
	}
}

func (t *Transport) serveCall(ctx context.Context, connection *connection, kind Kind) error {
	_, request, err := connection.readFrame()
	if err != nil {
		return err
	}
	handler := t.transferHandlers[kind]
	if handler == nil {
		return connection.writeFrame(tagError, fmt.Appendf(nil, "call kind %d is not supported", kind))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.workers.Go(func() {
		_, _ = connection.Read(make([]byte, 1))
		cancel()
	})
	if err := handler(ctx, connection.peerName, request, responseWriter{connection}); err != nil {
		return connection.writeFrame(tagError, []byte(err.Error()))
	}
	return connection.writeFrame(tagEnd, nil)
}

type responseWriter struct{ connection *connection }

// Write sends an empty frame if data is empty.
func (w responseWriter) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, w.writeChunk(nil)
	}
	for chunk := range slices.Chunk(data, MaxChunkSize) {
		if err := w.writeChunk(chunk); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w responseWriter) writeChunk(chunk []byte) error {
	if err := w.connection.SetWriteDeadline(time.Now().Add(callIdleTimeout)); err != nil {
		return err
	}
	return w.connection.writeFrame(tagData, chunk)
}

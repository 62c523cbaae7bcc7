package topiclog

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"net"
	"net/netip"
	"sync"
	"time"

	"norvale.example/fabric/internal/lab/cluster/clock"
)

// sendIntervalPerShard limits the server to 2,000 writes per second, whatever the number of shards.
const sendIntervalPerShard = 500 * time.Microsecond

// A request asks for the server's clock reading or, if Subscribe is set, for all entries from
// FirstIndex on. A subscription lasts until the connection ends.
type request struct {
	Subscribe  bool
	FirstIndex uint
}

// A Server lets other shards read a log.
type Server struct {
	log          *Log
	listener     net.Listener
	sendInterval time.Duration
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
}

// Serve starts serving log on address to shardCount shards.
func Serve(log *Log, address netip.AddrPort, config *tls.Config, shardCount int) (*Server, error) {
	listener, err := tls.Listen("tcp4", address.String(), config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	server := &Server{log: log, listener: listener, sendInterval: time.Duration(shardCount) * sendIntervalPerShard, cancel: cancel}
	server.goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			server.goroutines.Go(func() { server.serveConnection(ctx, connection) })
		}
	})
	return server, nil
}

// Shutdown stops listening, and waits until every shard has disconnected or ctx ends.
func (server *Server) Shutdown(ctx context.Context) {
	defer server.cancel()
	defer context.AfterFunc(ctx, server.cancel)()
	server.listener.Close()
	server.goroutines.Wait()
}

func (server *Server) serveConnection(ctx context.Context, connection net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { connection.Close() })
	decoder, encoder := gob.NewDecoder(connection), gob.NewEncoder(connection)
	for {
		var r request
		if decoder.Decode(&r) != nil {
			return
		}
		if r.Subscribe {
			server.goroutines.Go(func() { server.sendEntries(ctx, encoder, r.FirstIndex) })
		} else if encoder.Encode(response{Time: clock.Now()}) != nil {
			return
		}
	}
}

// A response holds either entries or a clock reading.
type response struct {
	Entries []entry
	Time    time.Duration
}

func (server *Server) sendEntries(ctx context.Context, encoder *gob.Encoder, nextIndex uint) {
	for clock.Sleep(ctx, server.sendInterval) == nil {
		entries, appended := server.log.listEntries()
		if entryCount := uint(len(entries)); entryCount > nextIndex {
			if encoder.Encode(response{Entries: entries[nextIndex:]}) != nil {
				return
			}
			nextIndex = entryCount
		}
		select {
		case <-appended:
		case <-ctx.Done():
		}
	}
}

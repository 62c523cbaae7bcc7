package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strconv"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/lab/run/plan"
	"norvale.example/fabric/internal/lab/workload"
)

// In a replay, shard 0 is the client, the next voterCount shards are the voters, and the others run a responder for each host.
const (
	voterCount     = 3
	firstHostShard = 1 + voterCount
	dialInterval   = 200 * time.Millisecond
)

// The ports on which a voter listens.
const (
	clientPort = 7600 + iota
	followerPort
	responderPort
)

// The first byte of a message. A responder echoes kindDelta after a durable write.
const (
	kindPing = iota
	kindDelta
	kindAppend
	kindAppended
	kindCommitted
	kindAcknowledged
)

// A message refers to a change by its index in the plan.
type message [messageSize]byte

func (m *message) getChange() int { return int(binary.BigEndian.Uint32(m[1:])) }

// sendMessage ignores errors, because the connection's reader gets them too.
func sendMessage(kind byte, change int, connections ...net.Conn) {
	m := message{kind}
	binary.BigEndian.PutUint32(m[1:], uint32(change))
	for _, connection := range connections {
		_, _ = connection.Write(m[:])
	}
}

// receiveMessages returns when connection ends.
func receiveMessages(connection net.Conn, handle func(kind byte, change int)) error {
	for m := new(message); ; handle(m[0], m.getChange()) {
		if _, err := io.ReadFull(connection, m[:]); err != nil {
			return err
		}
	}
}

// A replay sends a workload's changes through a minimal commit, and to the hosts that each affects. It has no TLS, HTTP,
// tables, coalescing or packets.
type replay struct {
	workloadDirectory, directory string
	addresses                    []string
	shardIndex                   int
}

func (r replay) runShard() error {
	if len(r.addresses) <= firstHostShard || r.shardIndex < 0 || r.shardIndex >= len(r.addresses) {
		return fmt.Errorf("shard index is %d with %d addresses, expected at least %d addresses and the index of one",
			r.shardIndex, len(r.addresses), firstHostShard+1)
	}
	w, err := workload.Load(r.workloadDirectory)
	if err != nil {
		return err
	}
	if r.shardIndex >= firstHostShard {
		return r.runResponders(len(w.Topology.Hosts))
	}
	p, err := plan.New(w)
	if err != nil {
		return err
	}
	if r.shardIndex == 0 {
		return r.runClient(p)
	}
	return r.runVoter(p, r.shardIndex-1)
}

func (r replay) getVoterAddress(voterIndex, port int) string {
	return net.JoinHostPort(r.addresses[1+voterIndex], strconv.Itoa(port))
}

func (r replay) runResponders(hostCount int) error {
	var group errgroup.Group
	for host := r.shardIndex - firstHostShard; host < hostCount; host += len(r.addresses) - firstHostShard {
		group.Go(buildResponderCommand(r.getVoterAddress(host%voterCount, responderPort), r.directory).Run)
	}
	return group.Wait()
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

package main

import (
	"errors"
	"io"
	"log"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

// A member is a voter, which stores each change, or a relay. Member 0 leads. Once a majority has stored a change,
// each relay sends it to its share of the hosts. Without relays, the voters do.
type member struct {
	index             int
	client, leader    net.Conn // leader is nil on member 0.
	followers, relays []net.Conn
	senders           []*sender
	// missingCounts holds, by change, the number of senders that await an acknowledgment.
	missingCounts []atomic.Int32

	appendedIndex atomic.Int64
	hasAppended   chan struct{}

	mutex          sync.Mutex
	storedIndexes  [voterCount]int // Known on the leader.
	committedIndex int
}

// runMember returns when the client disconnects.
func (r replay) runMember(index int) error {
	writer, err := newSectorWriter(r.directory, true)
	if err != nil {
		return err
	}
	server := &member{
		index: index, missingCounts: make([]atomic.Int32, len(r.Changes)), hasAppended: make(chan struct{}, 1),
		storedIndexes: [voterCount]int{-1, -1, -1}, committedIndex: -1,
	}
	if err := r.acceptResponders(server); err != nil {
		return err
	}
	peers := make([]net.Conn, 1)
	switch {
	case index == 0:
		if server.followers, err = acceptConnections(r.getMemberAddress(0, followerPort), voterCount-1); err == nil {
			server.relays, err = acceptConnections(r.getMemberAddress(0, relayPort), r.relayCount)
		}
		peers = server.followers
	case index < voterCount:
		server.leader, err = dialUntilListening(r.getMemberAddress(0, followerPort))
		peers[0] = server.leader
	default:
		peers[0], err = dialUntilListening(r.getMemberAddress(0, relayPort))
	}
	if err != nil {
		return err
	}
	clients, err := acceptConnections(r.getMemberAddress(index, clientPort), 1)
	if err != nil {
		return err
	}
	server.client = clients[0]
	// The client times out if one of these ends early.
	for _, peer := range peers {
		go func() { _ = receiveMessages(peer, server.handleMessage) }()
	}
	for _, s := range server.senders {
		go func() { _ = s.run() }()
	}
	go server.writeLog(writer)
	if err := receiveMessages(server.client, server.handleMessage); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// acceptResponders divides the member's hosts among its senders.
func (r replay) acceptResponders(server *member) error {
	distributorIndex, distributorCount := server.index-r.getFirstDistributor(), r.getDistributorCount()
	if distributorIndex < 0 {
		return nil
	}
	connections, err := acceptConnections(r.getMemberAddress(server.index, responderPort), (r.HostCount+distributorCount-1-distributorIndex)/distributorCount)
	if err != nil {
		return err
	}
	for range r.loopCount {
		s, err := newSender(server, r.Changes, max(r.window/r.loopCount, 1))
		if err != nil {
			return err
		}
		server.senders = append(server.senders, s)
	}
	getSender := func(host int) *sender { return server.senders[host/distributorCount%len(server.senders)] }
	socketIndexes := make([]int, r.HostCount)
	for _, connection := range connections {
		hello, err := readMessage(connection)
		if err != nil {
			return err
		}
		if socketIndexes[hello.index], err = getSender(hello.index).addResponder(connection); err != nil {
			return err
		}
	}
	for index, change := range r.Changes {
		for _, host := range change.Hosts {
			if int(host)%distributorCount == distributorIndex {
				target := &getSender(int(host)).changes[index]
				if target.socketIndexes = append(target.socketIndexes, int32(socketIndexes[host])); len(target.socketIndexes) == 1 {
					server.missingCounts[index].Add(1)
				}
			}
		}
	}
	return nil
}

func (server *member) handleMessage(m message) {
	switch m.kind {
	case kindPing:
		sendMessage(m, server.client)
	case kindAppend:
		server.appendedIndex.Store(int64(m.index))
		select {
		case server.hasAppended <- struct{}{}:
		default:
		}
		sendMessage(m, server.followers...)
	case kindAppended:
		if server.leader != nil {
			sendMessage(m, server.leader)
		} else {
			server.countVote(m)
		}
	case kindCommitted:
		server.publishChanges(m.index)
	case kindLoad:
		for _, s := range server.senders {
			load := s.readLoad()
			m.index, m.value = m.index+load.index, max(m.value, load.value)
		}
		sendMessage(m, server.client)
	}
}

func (server *member) countVote(vote message) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.storedIndexes[vote.value] = vote.index
	if index := slices.Sorted(slices.Values(server.storedIndexes[:]))[voterCount/2]; index > server.committedIndex {
		sendMessage(message{kind: kindCommitted, index: index}, server.followers...)
		sendMessage(message{kind: kindCommitted, index: index}, server.relays...)
		server.publishChanges(index)
		sendMessage(message{kind: kindCommitted, index: index}, server.client)
	}
}

// publishChanges wakes the senders of the changes up to lastIndex. Calls do not overlap.
func (server *member) publishChanges(lastIndex int) {
	var acknowledgments []byte
	for index := server.committedIndex + 1; index <= lastIndex; index++ {
		if server.missingCounts[index].Load() == 0 {
			acknowledgments = message{kind: kindAcknowledged, index: index}.appendTo(acknowledgments)
		}
	}
	for _, s := range server.senders {
		s.publishChanges(server.committedIndex+1, lastIndex)
	}
	server.committedIndex = lastIndex
	server.sendToClient(acknowledgments)
}

func (server *member) sendToClient(messages []byte) {
	if len(messages) > 0 {
		_, _ = server.client.Write(messages) // The connection's reader gets the error too.
	}
}

// writeLog stores all waiting changes with one write.
func (server *member) writeLog(writer *sectorWriter) {
	for range server.hasAppended {
		index := int(server.appendedIndex.Load())
		if err := writer.writeSector(); err != nil {
			log.Fatal(err)
		}
		server.handleMessage(message{kindAppended, index, server.index})
	}
}

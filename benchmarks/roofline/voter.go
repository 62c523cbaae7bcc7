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

// A voter stores each change, and sends it to its third of the hosts once a majority has stored it. Voter 0 leads.
type voter struct {
	index          int
	client, leader net.Conn // leader is nil on voter 0.
	followers      []net.Conn
	senders        []*sender
	// missingCounts holds, by change, the number of senders that await an acknowledgment.
	missingCounts []atomic.Int32

	appendedIndex atomic.Int64
	hasAppended   chan struct{}

	mutex          sync.Mutex
	storedIndexes  [voterCount]int // Known on the leader.
	committedIndex int
}

// runVoter returns when the client disconnects.
func (r replay) runVoter(index int) error {
	writer, err := newSectorWriter(r.directory, true)
	if err != nil {
		return err
	}
	v := &voter{
		index: index, missingCounts: make([]atomic.Int32, len(r.Changes)), hasAppended: make(chan struct{}, 1),
		storedIndexes: [voterCount]int{-1, -1, -1}, committedIndex: -1,
	}
	if err := r.acceptResponders(v); err != nil {
		return err
	}
	peers := make([]net.Conn, 1)
	if index == 0 {
		v.followers, err = acceptConnections(r.getVoterAddress(0, followerPort), voterCount-1)
		peers = v.followers
	} else {
		v.leader, err = dialUntilListening(r.getVoterAddress(0, followerPort))
		peers[0] = v.leader
	}
	if err != nil {
		return err
	}
	clients, err := acceptConnections(r.getVoterAddress(index, clientPort), 1)
	if err != nil {
		return err
	}
	v.client = clients[0]
	// The client times out if one of these ends early.
	for _, peer := range peers {
		go func() { _ = receiveMessages(peer, v.handleMessage) }()
	}
	for _, s := range v.senders {
		go func() { _ = s.run() }()
	}
	go v.writeLog(writer)
	if err := receiveMessages(v.client, v.handleMessage); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// acceptResponders divides the voter's hosts among its senders.
func (r replay) acceptResponders(v *voter) error {
	connections, err := acceptConnections(r.getVoterAddress(v.index, responderPort), (r.HostCount+voterCount-1-v.index)/voterCount)
	if err != nil {
		return err
	}
	for range r.loopCount {
		s, err := newSender(v, r.Changes)
		if err != nil {
			return err
		}
		v.senders = append(v.senders, s)
	}
	getSender := func(host int) *sender { return v.senders[host/voterCount%len(v.senders)] }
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
			if int(host)%voterCount == v.index {
				target := &getSender(int(host)).changes[index]
				if target.socketIndexes = append(target.socketIndexes, int32(socketIndexes[host])); len(target.socketIndexes) == 1 {
					v.missingCounts[index].Add(1)
				}
			}
		}
	}
	return nil
}

func (v *voter) handleMessage(m message) {
	switch m.kind {
	case kindPing:
		sendMessage(m, v.client)
	case kindAppend:
		v.appendedIndex.Store(int64(m.index))
		select {
		case v.hasAppended <- struct{}{}:
		default:
		}
		sendMessage(m, v.followers...)
	case kindAppended:
		if v.leader != nil {
			sendMessage(m, v.leader)
		} else {
			v.countVote(m)
		}
	case kindCommitted:
		v.publishChanges(m.index)
	case kindLoad:
		for _, s := range v.senders {
			load := s.readLoad()
			m.index, m.value = m.index+load.index, max(m.value, load.value)
		}
		sendMessage(m, v.client)
	}
}

func (v *voter) countVote(vote message) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.storedIndexes[vote.value] = vote.index
	if index := slices.Sorted(slices.Values(v.storedIndexes[:]))[voterCount/2]; index > v.committedIndex {
		sendMessage(message{kind: kindCommitted, index: index}, v.followers...)
		v.publishChanges(index)
		sendMessage(message{kind: kindCommitted, index: index}, v.client)
	}
}

// publishChanges wakes the senders of the changes up to lastIndex. Calls do not overlap.
func (v *voter) publishChanges(lastIndex int) {
	var acknowledgments []byte
	for index := v.committedIndex + 1; index <= lastIndex; index++ {
		if v.missingCounts[index].Load() == 0 {
			acknowledgments = message{kind: kindAcknowledged, index: index}.appendTo(acknowledgments)
		}
	}
	for _, s := range v.senders {
		s.publishChanges(v.committedIndex+1, lastIndex)
	}
	v.committedIndex = lastIndex
	v.sendToClient(acknowledgments)
}

func (v *voter) sendToClient(messages []byte) {
	if len(messages) > 0 {
		_, _ = v.client.Write(messages) // The connection's reader gets the error too.
	}
}

// writeLog stores all waiting changes with one write.
func (v *voter) writeLog(writer *sectorWriter) {
	for range v.hasAppended {
		index := int(v.appendedIndex.Load())
		if err := writer.writeSector(); err != nil {
			log.Fatal(err)
		}
		v.handleMessage(message{kindAppended, index, v.index})
	}
}

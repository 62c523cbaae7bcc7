package main

import (
	"errors"
	"io"
	"log"
	"net"
	"slices"
	"sync/atomic"

	"norvale.example/fabric/internal/lab/run/plan"
)

// A voter stores each change, and sends it to its third of the hosts once a majority has stored it. Voter 0 leads.
type voter struct {
	client, leader net.Conn // leader is nil on voter 0.
	followers      []net.Conn
	changes        []voterChange
	unwritten      chan int
}

type voterChange struct {
	responders                     []net.Conn
	voteCount, acknowledgmentCount atomic.Int32
}

// runVoter returns when the client disconnects.
func (r replay) runVoter(p *plan.Plan, index int) error {
	writer, err := newSectorWriter(r.directory, true)
	if err != nil {
		return err
	}
	responderCount := (len(p.Workload.Topology.Hosts) + voterCount - 1 - index) / voterCount
	responders, err := acceptConnections(r.getVoterAddress(index, responderPort), responderCount)
	if err != nil {
		return err
	}
	v := &voter{changes: make([]voterChange, len(p.Steps)), unwritten: make(chan int, len(p.Steps))}
	for change, step := range p.Steps {
		for _, host := range step.ListAffectedHosts() {
			if host%voterCount == index {
				v.changes[change].responders = append(v.changes[change].responders, responders[host/voterCount])
			}
		}
	}
	if index == 0 {
		v.followers, err = acceptConnections(r.getVoterAddress(0, followerPort), voterCount-1)
	} else {
		v.leader, err = dialUntilListening(r.getVoterAddress(0, followerPort))
	}
	if err != nil {
		return err
	}
	clients, err := acceptConnections(r.getVoterAddress(index, clientPort), 1)
	if err != nil {
		return err
	}
	v.client = clients[0]
	for _, connection := range slices.Concat(responders, v.followers, []net.Conn{v.leader}) {
		if connection != nil {
			go func() { _ = receiveMessages(connection, v.handleMessage) }() // The client times out if one ends early.
		}
	}
	go v.writeLog(writer)
	if err := receiveMessages(v.client, v.handleMessage); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (v *voter) handleMessage(kind byte, change int) {
	switch kind {
	case kindPing:
		sendMessage(kindPing, change, v.client)
	case kindAppend:
		v.unwritten <- change
		sendMessage(kindAppend, change, v.followers...)
	case kindAppended:
		if v.leader != nil {
			sendMessage(kindAppended, change, v.leader)
		} else if v.changes[change].voteCount.Add(1) == voterCount/2+1 {
			sendMessage(kindCommitted, change, v.followers...)
			sendMessage(kindCommitted, change, v.client)
			v.sendDeltas(change)
		}
	case kindCommitted:
		v.sendDeltas(change)
	case kindDelta:
		if c := &v.changes[change]; int(c.acknowledgmentCount.Add(1)) == len(c.responders) {
			sendMessage(kindAcknowledged, change, v.client)
		}
	}
}

func (v *voter) sendDeltas(change int) {
	responders := v.changes[change].responders
	if len(responders) == 0 {
		sendMessage(kindAcknowledged, change, v.client)
	}
	for share := range divideConnections(responders) {
		go sendMessage(kindDelta, change, share...)
	}
}

// writeLog stores all waiting changes with one write.
func (v *voter) writeLog(writer *sectorWriter) {
	for first := range v.unwritten {
		batch := []int{first}
		for range len(v.unwritten) {
			batch = append(batch, <-v.unwritten)
		}
		if err := writer.writeSector(); err != nil {
			log.Fatal(err)
		}
		for _, change := range batch {
			v.handleMessage(kindAppended, change)
		}
	}
}

package main

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A responderProcess stands for the switches of some hosts. Host i connects to addresses[i % len(addresses)].
type responderProcess struct {
	addresses []string
	hosts     []int
	// storeDirectory is empty for emulated hosts, which write nothing.
	storeDirectory string
	loopCount      int
}

func (p responderProcess) buildCommand() *exec.Cmd {
	hosts := make([]string, len(p.hosts))
	for index, host := range p.hosts {
		hosts[index] = strconv.Itoa(host)
	}
	command := exec.Command("/proc/self/exe", "-respond-to", strings.Join(p.addresses, ","), "-hosts", strings.Join(hosts, ","),
		"-directory", p.storeDirectory, "-loops", strconv.Itoa(p.loopCount))
	command.Env, command.Stderr = []string{"GOMAXPROCS=" + strconv.Itoa(p.loopCount)}, os.Stderr
	return command
}

// run answers the latest message of each connection until one of them ends.
func (p responderProcess) run() (err error) {
	var writer *sectorWriter
	if p.storeDirectory != "" {
		if writer, err = newSectorWriter(p.storeDirectory, true); err != nil {
			return err
		}
	}
	var group errgroup.Group
	for loopIndex := range min(p.loopCount, len(p.hosts)) {
		group.Go(func() error {
			loop, err := p.connectHosts(loopIndex)
			for err == nil {
				err = loop.pollSockets(true, func(socketIndex int) error { return respond(loop, socketIndex, writer) })
			}
			if errors.Is(err, io.EOF) || errors.Is(err, unix.ECONNRESET) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

func (p responderProcess) connectHosts(loopIndex int) (*eventLoop, error) {
	loop, err := newEventLoop()
	if err != nil {
		return nil, err
	}
	for index := loopIndex; index < len(p.hosts); index += p.loopCount {
		host := p.hosts[index]
		connection, err := dialUntilListening(p.addresses[host%len(p.addresses)])
		if err != nil {
			return nil, err
		}
		sendMessage(message{kind: kindHello, index: host}, connection)
		if _, err := loop.addConnection(connection); err != nil {
			return nil, err
		}
	}
	return loop, nil
}

// respond sets the value of its answer to the load of loop.
func respond(loop *eventLoop, socketIndex int, writer *sectorWriter) error {
	m, isComplete, err := loop.readLatest(socketIndex)
	if !isComplete {
		return err
	}
	if m.kind == kindDelta && writer != nil {
		if err := writer.writeSector(); err != nil {
			return err
		}
	}
	m.value = loop.getLoad()
	return loop.writeMessage(socketIndex, m)
}

package main

import (
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	fanOutDuration = 2 * time.Second
	// roundInterval lets the processors become idle between rounds, as they do between changes.
	roundInterval = 2 * time.Millisecond
)

func startResponders(directory string, count int) (connections []net.Conn, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	for host := range count {
		if err := (responderProcess{[]string{listener.Addr().String()}, []int{host}, directory, 1}).buildCommand().Start(); err != nil {
			return nil, err
		}
		if err := listener.SetDeadline(time.Now().Add(startTimeout)); err != nil {
			return nil, err
		}
		connection, err := listener.Accept()
		if err != nil {
			return nil, err
		}
		if _, err := readMessage(connection); err != nil {
			return nil, err
		}
		connections = append(connections, connection)
	}
	return connections, nil
}

// measureFanOut times rounds of one message to each of span random processes, until all have answered.
func measureFanOut(directory string, processCount int) error {
	connections, err := startResponders(directory, processCount)
	if err != nil {
		return err
	}
	for writeCount := range byte(2) {
		for _, span := range []int{1, 15, 100, 300, processCount} {
			var latencies []time.Duration
			for deadline := time.Now().Add(fanOutDuration); time.Now().Before(deadline); time.Sleep(roundInterval) {
				rand.Shuffle(len(connections), func(i, j int) { connections[i], connections[j] = connections[j], connections[i] })
				start := time.Now()
				if err := exchangeMessages(connections[:min(span, processCount)], writeCount); err != nil {
					return err
				}
				latencies = append(latencies, time.Since(start))
			}
			fmt.Printf("fan-out span=%d fdatasync=%d %s\n", min(span, processCount), writeCount, formatPercentiles(latencies))
		}
	}
	return nil
}

// divideConnections returns the share of each sending goroutine.
func divideConnections(connections []net.Conn) iter.Seq[[]net.Conn] {
	const maxSenderCount, minShare = 12, 5
	return slices.Chunk(connections, max(minShare, len(connections)/maxSenderCount+1))
}

func exchangeMessages(connections []net.Conn, writeCount byte) error {
	var group errgroup.Group
	for share := range divideConnections(connections) {
		group.Go(func() error {
			message := [messageSize]byte{writeCount}
			for _, connection := range share {
				if _, err := connection.Write(message[:]); err != nil {
					return err
				}
			}
			for _, connection := range share {
				if _, err := io.ReadFull(connection, message[:]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

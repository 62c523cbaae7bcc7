// Package loopback reserves blocks of loopback addresses, so that clusters on one machine can
// all use the same fixed ports without colliding.
package loopback

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
)

const (
	// AddressCount is the number of addresses in a Block.
	AddressCount = 60000

	// Block i is 127.i.0.0/16. 127.0.0.0/16 belongs to other programs.
	minIndex, maxIndex = 1, 254
	addressesPerOctet  = 250
	lockPort           = 7440
)

// Block is a reserved /16 of loopback addresses. The reservation is a bound socket, so it ends
// with the process.
type Block struct {
	index int
	lock  *net.UDPConn
}

// Reserve reserves a random free block.
func Reserve() (*Block, error) {
	for _, offset := range rand.Perm(maxIndex - minIndex + 1) {
		if block, err := ReserveIndex(minIndex + offset); !errors.Is(err, syscall.EADDRINUSE) {
			return block, err
		}
	}
	return nil, fmt.Errorf("reserve loopback block: UDP port %d is in use in every block", lockPort)
}

// ReserveIndex reserves the block 127.index.0.0/16.
func ReserveIndex(index int) (*Block, error) {
	if index < minIndex || index > maxIndex {
		return nil, fmt.Errorf("reserve loopback block: index=%d, expected %d to %d", index, minIndex, maxIndex)
	}
	lock, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, byte(index), 255, 254), Port: lockPort})
	if err != nil {
		return nil, fmt.Errorf("reserve loopback block 127.%d.0.0/16: %w", index, err)
	}
	return &Block{index: index, lock: lock}, nil
}

// Index returns the argument with which ReserveIndex reserves this block.
func (block *Block) Index() int { return block.index }

// GetAddress returns address n of the block. It requires 0 <= n < AddressCount.
func (block *Block) GetAddress(n int) netip.Addr {
	if n < 0 || n >= AddressCount {
		panic(fmt.Sprintf("loopback address n=%d, expected 0 to %d", n, AddressCount-1))
	}
	return netip.AddrFrom4([4]byte{127, byte(block.index), byte(n / addressesPerOctet), byte(n%addressesPerOctet + 1)})
}

// Close releases the block.
func (block *Block) Close() error { return block.lock.Close() }

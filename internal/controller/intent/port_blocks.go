package intent

import (
	"net/netip"

	"github.com/tidwall/btree"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/wire/flowtable"
)

// Each port without a public IP of its own has one block of an address that its network shares. Blocks are committed in advance,
// so a guest opens connections without the controller. Between operations, no port waits while its network has a free block.

// blocksPerAddress leaves out the block of the well-known ports.
const blocksPerAddress = 1<<16/record.PortBlockSize - 1

// A blockIndex exists for each network that shares an address.
type blockIndex struct {
	allocationIDs btree.Map[uint64, uint64] // Of the shared addresses, by address.
	ownerIDs      btree.Map[uint64, uint64] // Of ports, by getBlockNumber.
	used          addressSet                // The keys of ownerIDs.
	waitingIDs    btree.Map[uint64, bool]   // Of the ports with neither a block nor a public IP.
}

// getBlockNumber numbers the blocks of all addresses consecutively.
func getBlockNumber(address netip.Addr, firstPort uint16) uint64 {
	return convertToNumber(address)*blocksPerAddress + uint64(firstPort/record.PortBlockSize) - 1
}

func copyBlockIndex(destination, source *networkIndex) {
	if b := source.blocks; b != nil {
		destination.blocks = &blockIndex{*b.allocationIDs.Copy(), *b.ownerIDs.Copy(), addressSet{ranges: b.used.ranges.Copy()}, *b.waitingIDs.Copy()}
	}
}

// indexSharedAddress requires that no port has a block of an address that ceases to be shared.
func (s *State) indexSharedAddress(previous, next *PublicIP) {
	if previous != nil && next != nil && previous.Attachment == next.Attachment {
		return
	}
	if previous != nil && previous.IsShared() {
		network := s.networksByID[previous.NetworkID]
		if network.blocks.allocationIDs.Delete(convertToNumber(previous.Address)); network.blocks.allocationIDs.Len() == 0 {
			network.blocks = nil
		}
	}
	if next != nil && next.IsShared() {
		network := s.networksByID[next.NetworkID]
		if network.blocks == nil {
			network.blocks = new(blockIndex)
			s.addWork(workPerStep, network.ports.Len())
			for port := range network.ports.Iterate(&network.tenant.ports) {
				network.blocks.replacePort(nil, port)
			}
		}
		network.blocks.allocationIDs.Set(convertToNumber(next.Address), next.ID)
	}
}

// replacePort does nothing if b is nil.
func (b *blockIndex) replacePort(previous, next *Port) {
	if b == nil || previous != nil && next != nil && previous.Outside == next.Outside {
		return
	}
	if previous != nil {
		b.waitingIDs.Delete(previous.ID)
		if block := previous.Outside.Shared; block.AllocationID != 0 {
			b.ownerIDs.Delete(getBlockNumber(block.Address, block.FirstPort))
			b.used.remove(getBlockNumber(block.Address, block.FirstPort))
		}
	}
	if next == nil || next.Outside.OneToOne.AllocationID != 0 {
		return
	}
	if block := next.Outside.Shared; block.AllocationID != 0 {
		b.ownerIDs.Set(getBlockNumber(block.Address, block.FirstPort), next.ID)
		b.used.add(getBlockNumber(block.Address, block.FirstPort))
	} else {
		b.waitingIDs.Set(next.ID, true)
	}
}

// isFree reports whether block is well formed and has no owner.
func (b *blockIndex) isFree(block flowtable.PortBlock) bool {
	return block.FirstPort != 0 && block.FirstPort%record.PortBlockSize == 0 && b.findOwnerID(block.Address, block.FirstPort) == 0
}

// findOwnerID returns 0 for a free block, and if b is nil.
func (b *blockIndex) findOwnerID(address netip.Addr, firstPort uint16) (portID uint64) {
	if b != nil {
		portID, _ = b.ownerIDs.Get(getBlockNumber(address, firstPort))
	}
	return portID
}

// findFreeBlock returns the lowest free block, or the zero value. It skips a run of full addresses in one step. b may be nil.
func (b *blockIndex) findFreeBlock() (block flowtable.PortBlock) {
	if b == nil || b.ownerIDs.Len() == blocksPerAddress*b.allocationIDs.Len() {
		return block
	}
	for start := uint64(0); block.AllocationID == 0; {
		b.allocationIDs.Ascend(start, func(address, allocationID uint64) bool {
			number := b.used.findFree(address * blocksPerAddress)
			if start = number / blocksPerAddress; start == address {
				public := flowtable.PublicAddress{Address: convertToAddress(address), AllocationID: allocationID}
				block = record.NewPortBlock(public, uint16(number%blocksPerAddress+1)*record.PortBlockSize)
			}
			return false
		})
	}
	return block
}

// listOwnedBlocks returns the first port of each block of address that has an owner.
func (b *blockIndex) listOwnedBlocks(address netip.Addr) (firstPorts []uint16) {
	first := getBlockNumber(address, record.PortBlockSize)
	b.ownerIDs.Ascend(first, func(number, _ uint64) bool {
		if number < first+blocksPerAddress {
			firstPorts = append(firstPorts, uint16(number-first+1)*record.PortBlockSize)
		}
		return number < first+blocksPerAddress
	})
	return firstPorts
}

func (b *blockIndex) getUsage(address netip.Addr) *apitypes.SharedUsage {
	usedCount := len(b.listOwnedBlocks(address))
	return &apitypes.SharedUsage{UsedBlockCount: usedCount, FreeBlockCount: blocksPerAddress - usedCount, WaitingPortCount: b.waitingIDs.Len()}
}

// assignFreeBlocks serves the oldest waiting ports of a network. It ignores networkID 0.
func (t *transaction) assignFreeBlocks(networkID uint64) {
	network := t.networksByID[networkID]
	for network != nil && network.blocks != nil {
		portID, _, isWaiting := network.blocks.waitingIDs.Min()
		if !isWaiting {
			return
		}
		block := network.blocks.findFreeBlock()
		if block.AllocationID == 0 {
			return
		}
		t.setOutsideAccess(t.FindPort(networkID, portID), flowtable.OutsideAccess{Shared: block})
	}
}

// revokeBlocks takes the blocks of a shared address from their ports.
func (t *transaction) revokeBlocks(publicIP *PublicIP) {
	blocks := t.networksByID[publicIP.NetworkID].blocks
	for _, firstPort := range blocks.listOwnedBlocks(publicIP.Address) {
		t.setOutsideAccess(t.FindPort(publicIP.NetworkID, blocks.findOwnerID(publicIP.Address, firstPort)), flowtable.OutsideAccess{})
	}
}

// LacksBlock reports whether a port has no outside access only because the shared addresses of its network are full.
func (s *State) LacksBlock(port *Port) bool {
	return s.networksByID[port.NetworkID].blocks != nil && port.GetPublicAddress().AllocationID == 0
}

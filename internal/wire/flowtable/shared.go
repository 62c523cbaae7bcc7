package flowtable

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
)

const (
	// maxBlockInstructionCount bounds the updates that a table buffers, and the work of one cache miss.
	maxBlockInstructionCount = 256
	cacheShardCount          = 64
	// cacheGenerationSize is the number of results after which a shard drops those that it has not used since the previous drop.
	cacheGenerationSize = 512
)

// A SegmentCache lets the tables of many emulated hosts share their segments. It divides updates into blocks, and executes
// each block once for all tables that hold the same segment. Its zero value is empty. It is safe for concurrent use.
//
// Such a table has the entries and digests of an ordinary one. It has no indexes and no local ports, so it forwards nothing.
type SegmentCache struct {
	shards [cacheShardCount]cacheShard
}

type cacheShard struct {
	mutex             sync.Mutex
	current, previous map[blockKey]*cachedBlock
}

// A cachedBlock is an executed block. A table that has applied it most likely applies its successor next, which it then
// recognizes by comparing bytes, without decoding or hashing them.
type cachedBlock struct {
	// encoded holds whole put and delete instructions, after at most one that selects the segment of result.
	encoded   string
	result    *segment
	successor atomic.Pointer[cachedBlock]
}

type blockKey struct {
	networkID  uint64
	baseDigest Digest
	blockHash  xxh3.Uint128
}

// NewTable returns a host's table at version 0. All tables that descend from it use the cache.
func (c *SegmentCache) NewTable(hostID uint64) *Table {
	table := NewTable(hostID)
	table.cache = c
	return table
}

// getBlock executes encoded on base, unless the cache has the result. It does not retain encoded.
func (c *SegmentCache) getBlock(base *segment, encoded string) (*cachedBlock, error) {
	key := blockKey{base.networkID, base.digest, xxh3.HashString128(encoded)}
	shard := &c.shards[key.blockHash.Lo%cacheShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	block := shard.current[key]
	if block != nil {
		return block, nil
	}
	if block = shard.previous[key]; block == nil {
		block = &cachedBlock{encoded: strings.Clone(encoded)}
		var err error
		if block.result, err = executeBlock(base, block.encoded); err != nil {
			return nil, err
		}
	}
	if shard.current == nil || len(shard.current) == cacheGenerationSize {
		shard.previous, shard.current = shard.current, map[blockKey]*cachedBlock{}
	}
	shard.current[key] = block
	return block, nil
}

func executeBlock(base *segment, block string) (*segment, error) {
	result := new(segment)
	result.copyFrom(&base.EntrySet)
	for input := (decoder{input: block}); input.input != ""; {
		switch next := input.readInstruction(); next.opcode {
		case opcodeDeleteEntry:
			result.delete(next.key)
		case opcodePutEntry:
			if err := next.entry.validate(); err != nil {
				return nil, fmt.Errorf("network %d: %w", base.networkID, err)
			}
			result.put(next.entry)
		}
	}
	return result, nil
}

// joinBuffers holds the buffers in which an incomplete block is joined with the next part.
var joinBuffers = sync.Pool{New: func() any { return new([]byte) }}

// addSharedUpdates is AddUpdates for a table with a cache. Unless isLast is set, it keeps the last block in a.openBlock, so that
// the blocks do not depend on how the updates were divided into parts.
func (a *DeltaApplier) addSharedUpdates(updates []byte, isLast bool) {
	if len(a.openBlock) > 0 {
		joined := joinBuffers.Get().(*[]byte)
		defer joinBuffers.Put(joined)
		*joined = append(append((*joined)[:0], a.openBlock...), updates...)
		updates = *joined
	}
	if len(updates) == 0 || a.err != nil {
		return
	}
	if a.builder.table == nil {
		a.builder = newTableBuilder(a.next)
	}
	// Nothing retains this string, so the common cache hit needs no copy.
	var rest string
	rest, a.err = a.executeBlocks(unsafe.String(&updates[0], len(updates)), isLast)
	if a.err == nil && isLast && rest != "" {
		a.err = errInvalidInstruction
	}
	a.openBlock = append(a.openBlock[:0], rest...)
}

// executeBlocks returns the rest of updates from the first block that may be incomplete.
func (a *DeltaApplier) executeBlocks(updates string, isLast bool) (rest string, _ error) {
	b := &a.builder
	for {
		if updates = a.followSuccessors(updates); updates == "" {
			return "", nil
		}
		first, size, isComplete := measureBlock(updates)
		switch {
		case size == 0 || !isComplete && !isLast:
			return updates, nil
		case first.opcode == opcodeRemoveSegment:
			b.removeSegment(first.networkID)
			a.lastBlock, updates = nil, updates[size:]
			continue
		case first.opcode == opcodeSelectSegment:
			a.selectSharedSegment(first.networkID)
		case first.opcode != opcodePutEntry && first.opcode != opcodeDeleteEntry || b.selected == nil:
			return "", fmt.Errorf("%w: unexpected opcode %d", ErrMalformed, first.opcode)
		}
		block, err := b.table.cache.getBlock(b.selected, updates[:size])
		if err != nil {
			return "", err
		}
		if a.lastBlock != nil {
			a.lastBlock.successor.Store(block)
		}
		a.installBlock(block)
		updates = updates[size:]
	}
}

// followSuccessors applies the successors of a.lastBlock with which updates starts, and returns the rest.
func (a *DeltaApplier) followSuccessors(updates string) (rest string) {
	if a.lastBlock == nil {
		return updates
	}
	block, rest := a.lastBlock, updates
	for next := block.successor.Load(); next != nil && strings.HasPrefix(rest, next.encoded); next = next.successor.Load() {
		block, rest = next, rest[len(next.encoded):]
	}
	if len(rest) < len(updates) {
		a.installBlock(block)
	}
	return rest
}

// measureBlock returns the first instruction and the size of the block with which updates starts. Any instruction but a put or a
// delete starts a block, and only a selection has others after it. size is 0 if the first instruction is truncated or invalid.
func measureBlock(updates string) (first instruction, size int, isComplete bool) {
	input := decoder{input: updates}
	if first = input.readInstruction(); input.failure != "" {
		return first, 0, false
	}
	if first.opcode == opcodeRemoveSegment || first.opcode > opcodeDeleteEntry {
		return first, len(updates) - len(input.input), true
	}
	for range maxBlockInstructionCount {
		size = len(updates) - len(input.input)
		next := input.readInstruction()
		if input.failure != "" {
			return first, size, false
		}
		if next.opcode != opcodePutEntry && next.opcode != opcodeDeleteEntry {
			break
		}
	}
	return first, size, true
}

func (a *DeltaApplier) selectSharedSegment(networkID uint64) {
	b := &a.builder
	if b.selected != nil && b.selected.networkID == networkID {
		return
	}
	a.lastBlock = nil
	if b.selected, _ = b.table.segments.Get(networkID); b.selected == nil {
		b.selected = &segment{EntrySet: EntrySet{networkID: networkID}}
	}
}

// installBlock replaces the selected segment with the result of block.
func (a *DeltaApplier) installBlock(block *cachedBlock) {
	b := &a.builder
	b.table.digest = b.table.digest.Subtract(b.selected.digest).Add(block.result.digest)
	a.lastBlock, b.selected = block, block.result
	b.table.segments.Set(block.result.networkID, block.result)
}

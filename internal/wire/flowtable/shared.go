package flowtable

import (
	"fmt"
	"strings"
	"sync"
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
	current, previous map[blockKey]*segment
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

// applyBlock returns base after block, which holds whole put and delete instructions. It does not retain block.
func (c *SegmentCache) applyBlock(base *segment, block string) (result *segment, err error) {
	key := blockKey{base.networkID, base.digest, xxh3.HashString128(block)}
	shard := &c.shards[key.blockHash.Lo%cacheShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if result = shard.current[key]; result != nil {
		return result, nil
	}
	if result = shard.previous[key]; result == nil {
		if result, err = executeBlock(base, strings.Clone(block)); err != nil {
			return nil, err
		}
	}
	if shard.current == nil || len(shard.current) == cacheGenerationSize {
		shard.previous, shard.current = shard.current, map[blockKey]*segment{}
	}
	shard.current[key] = result
	return result, nil
}

func executeBlock(base *segment, block string) (*segment, error) {
	result := new(segment)
	result.copyFrom(&base.EntrySet)
	for input := (decoder{input: block}); input.input != ""; {
		next := input.readInstruction()
		if next.opcode == opcodeDeleteEntry {
			result.delete(next.key)
		} else if err := next.entry.validate(); err != nil {
			return nil, fmt.Errorf("network %d: %w", base.networkID, err)
		} else {
			result.put(next.entry)
		}
	}
	return result, nil
}

// addSharedUpdates is AddUpdates for a table with a cache. Unless isLast is set, it keeps the last block in a.openBlock, so that
// the blocks do not depend on how the updates were divided into parts.
func (a *DeltaApplier) addSharedUpdates(updates []byte, isLast bool) {
	if len(a.openBlock) > 0 {
		a.openBlock = append(a.openBlock, updates...)
		updates = a.openBlock
	}
	if len(updates) == 0 || a.err != nil {
		return
	}
	if a.builder.table == nil {
		a.builder = newTableBuilder(a.next)
	}
	// Nothing retains this string, so the common cache hit needs no copy.
	var rest string
	rest, a.err = a.builder.executeBlocks(unsafe.String(&updates[0], len(updates)), isLast)
	if a.err == nil && isLast && rest != "" {
		a.err = errInvalidInstruction
	}
	a.openBlock = append(a.openBlock[:0], rest...)
}

// executeBlocks returns the rest of updates from the first block that may be incomplete.
func (b *tableBuilder) executeBlocks(updates string, isLast bool) (rest string, err error) {
	// The current block is the part of updates that precedes unread.
	unread, instructionCount := updates, 0
	for unread != "" && err == nil {
		input := decoder{input: unread}
		next := input.readInstruction()
		if input.failure != "" {
			break
		}
		switch {
		case next.opcode == opcodeSelectSegment || next.opcode == opcodeRemoveSegment:
			err = b.applyBlock(updates[:len(updates)-len(unread)])
			b.switchSharedSegment(next)
			updates, instructionCount = input.input, 0
		case next.opcode != opcodePutEntry && next.opcode != opcodeDeleteEntry || b.selected == nil:
			err = fmt.Errorf("%w: unexpected opcode %d", ErrMalformed, next.opcode)
		case instructionCount == maxBlockInstructionCount:
			err = b.applyBlock(updates[:len(updates)-len(unread)])
			updates, instructionCount = unread, 1
		default:
			instructionCount++
		}
		unread = input.input
	}
	if err == nil && isLast {
		return unread, b.applyBlock(updates[:len(updates)-len(unread)])
	}
	return updates, err
}

func (b *tableBuilder) switchSharedSegment(next instruction) {
	if next.opcode == opcodeRemoveSegment {
		b.removeSegment(next.networkID)
	} else if b.selected, _ = b.table.segments.Get(next.networkID); b.selected == nil {
		b.selected = &segment{EntrySet: EntrySet{networkID: next.networkID}}
		b.table.segments.Set(next.networkID, b.selected)
	}
}

func (b *tableBuilder) applyBlock(block string) error {
	if block == "" {
		return nil
	}
	result, err := b.table.cache.applyBlock(b.selected, block)
	if err != nil {
		return err
	}
	b.table.digest = b.table.digest.Subtract(b.selected.digest).Add(result.digest)
	b.selected = result
	b.table.segments.Set(result.networkID, result)
	return nil
}

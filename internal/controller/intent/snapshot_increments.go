package intent

import (
	"bytes"
	"fmt"
	"io"
	"iter"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// An encoded increment is incrementMagic and two bodies of a snapshot of format 2: the elements that the state has lost, and those
// that it has gained. A removal repeats the whole element, so no section needs a key, and an increment that does not continue its
// snapshot fails to load. See journal/snapshot-increments.md.
const incrementMagic = "fabric-intent-increment\n\x01"

// A changeTracker holds what the next increment needs. The history, the spans and the idempotency stores log their own changes.
type changeTracker struct {
	isStarted       bool
	records         map[protowire.Number]*collection.ChangeLog[any] // By section.
	networkVersions collection.ChangeLog[networkVersion]
	departures      collection.ChangeLog[departure]
	machines        *machineState // At the last increment.
	// hashedVersion and capturedSections are those of the last increment. The latter holds the sections without captureChanges.
	hashedVersion    uint64
	capturedSections map[protowire.Number]iter.Seq[record.Message]
	idleBuffers      atomic.Pointer[incrementBuffers]
}

// sectionChanges holds the elements that a section has lost and gained. Later writes must not change the sequences, and an element
// may be in both.
type sectionChanges struct{ removed, added iter.Seq[record.Message] }

// newSectionChanges converts the result of collection.ChangeLog.Take.
func newSectionChanges[T any, M record.Message](removed, added []T, encode func(T) M) sectionChanges {
	convert := func(value T) record.Message { return encode(value) }
	return sectionChanges{collection.MapSequence(slices.Values(removed), convert), collection.MapSequence(slices.Values(added), convert)}
}

// newPointerChanges is newSectionChanges for pointers to immutable values. It does not encode a value that was added and removed again.
func newPointerChanges[T comparable, M record.Message](removed, added []T, encode func(T) M) sectionChanges {
	return newDeferredChanges(func() sectionChanges {
		netCounts := make(map[T]int, len(added))
		for _, value := range added {
			netCounts[value]++
		}
		removed = slices.DeleteFunc(removed, func(value T) bool {
			netCounts[value]--
			return netCounts[value] >= 0
		})
		added = slices.DeleteFunc(added, func(value T) bool {
			netCounts[value]--
			return netCounts[value] < 0
		})
		return newSectionChanges(removed, added, encode)
	})
}

// newDeferredChanges calls listChanges once, when the increment is encoded.
func newDeferredChanges(listChanges func() sectionChanges) sectionChanges {
	getChanges := sync.OnceValue(listChanges)
	return sectionChanges{
		func(yield func(record.Message) bool) { getChanges().removed(yield) },
		func(yield func(record.Message) bool) { getChanges().added(yield) },
	}
}

// newSectionAdditions is for a section whose added elements also tell what it has lost.
func newSectionAdditions[M record.Message](added iter.Seq[M]) sectionChanges {
	return sectionChanges{func(func(record.Message) bool) {}, eraseMessageType(added)}
}

// An Increment holds the changes of a State between two calls of CaptureIncrement.
type Increment struct {
	sections    []sectionChanges // Parallel to snapshotSections.
	idleBuffers *atomic.Pointer[incrementBuffers]
}

// CaptureIncrement returns the changes since its previous call, and needs exclusive access. It returns nil below Level4, and at its
// first call at that level. From then on the state holds its changes in memory until the next call.
func (s *State) CaptureIncrement() *Increment {
	if !s.HasLevel(Level4) {
		return nil
	}
	increment := &Increment{collection.MapSlice(snapshotSections, s.captureSectionChanges), &s.changes.idleBuffers}
	if !s.changes.isStarted {
		s.changes.isStarted = true
		return nil
	}
	return increment
}

func (s *State) captureSectionChanges(section snapshotSection) sectionChanges {
	if section.captureChanges != nil {
		return section.captureChanges(s)
	}
	changes := sectionChanges{s.changes.capturedSections[section.number], section.capture(s)}
	collection.SetMapValue(&s.changes.capturedSections, section.number, changes.added)
	return changes
}

// incrementBuffers is the memory that one call of Increment.Encode leaves to the next. It would be a third of all that a change allocates.
type incrementBuffers struct {
	removals, additions []byte
	// removed holds the messages that the current section has lost, and uncanceledCounts how often it has not gained each again.
	removed          []byte
	uncanceledCounts map[string]int
}

// maxIdleBufferSize frees the buffers of a bulk load.
const maxIdleBufferSize = 8 << 20

// Encode may run concurrently with any method of the State.
func (i *Increment) Encode(writer io.Writer) error {
	buffers := i.idleBuffers.Swap(nil) // A sync.Pool would keep one for each processor, and lose those between collections.
	if buffers == nil {
		buffers = &incrementBuffers{uncanceledCounts: map[string]int{}}
	}
	defer func() {
		if cap(buffers.removals)+cap(buffers.additions)+cap(buffers.removed) <= maxIdleBufferSize {
			i.idleBuffers.Store(buffers)
		}
	}()
	buffers.removals, buffers.additions = append(buffers.removals[:0], incrementMagic...), buffers.additions[:0]
	for index, changes := range i.sections {
		buffers.addSection(snapshotSections[index].number, changes)
	}
	for _, body := range []*[]byte{&buffers.removals, &buffers.additions} {
		*body = appendElement(*body, endSectionNumber, &storedpb.End{})
		if _, err := writer.Write(*body); err != nil {
			return fmt.Errorf("encode intent increment: %w", err)
		}
	}
	return nil
}

// addSection omits each pair of an equal removal and addition.
func (b *incrementBuffers) addSection(number protowire.Number, changes sectionChanges) {
	b.removed = b.removed[:0]
	for message := range changes.removed {
		b.removed = appendElement(b.removed, number, message)
	}
	defer clear(b.uncanceledCounts) // Its keys share b.removed.
	iterateRemoved := func(yield func(element string) bool) {
		for rest := b.removed; len(rest) > 0; {
			_, _, size := protowire.ConsumeField(rest)
			element := unsafe.String(&rest[0], size)
			if rest = rest[size:]; !yield(element) {
				return
			}
		}
	}
	for element := range iterateRemoved {
		b.uncanceledCounts[element]++
	}
	for message := range changes.added {
		start := len(b.additions)
		b.additions = appendElement(b.additions, number, message)
		if element := b.additions[start:]; b.uncanceledCounts[string(element)] > 0 {
			b.uncanceledCounts[string(element)]--
			b.additions = b.additions[:start]
		}
	}
	for element := range iterateRemoved {
		if b.uncanceledCounts[element] > 0 {
			b.uncanceledCounts[element]--
			b.removals = append(b.removals, element...)
		}
	}
}

// splitIncrement returns the blocks of an encoded increment.
func splitIncrement(encoded []byte, layer int) (removed, added []elementBlock, err error) {
	body, hasMagic := bytes.CutPrefix(encoded, []byte(incrementMagic))
	if !hasMagic {
		return nil, nil, fmt.Errorf("increment %d does not start with %q", layer, incrementMagic)
	}
	if removed, body, err = splitBlocks(body, layer); err == nil {
		added, _, err = splitBlocks(body, layer)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("increment %d: %w", layer, err)
	}
	return removed, added, nil
}

// A storedSection holds the elements of one section in a snapshot and its increments.
type storedSection struct {
	number protowire.Number
	// Both lists are in layer order.
	blocks, removedBlocks []elementBlock
	// removalLayers holds the last layer that removes each encoded message. Its keys share the blocks.
	removalLayers map[string]int
	// removalFilter is a Bloom filter of those. It fits the CPU cache, which the map does not.
	removalFilter []uint64
	indexing      sync.Once // Of both.
	skippedCount  atomic.Int64
}

func countElements(blocks []elementBlock) (count int) {
	for _, block := range blocks {
		count += block.elementCount
	}
	return count
}

func (s *storedSection) countLiveElements() int {
	return max(countElements(s.blocks)-countElements(s.removedBlocks), 0)
}

// indexRemovals must precede iterateLiveMessages. It is safe for concurrent use.
func (s *storedSection) indexRemovals() { s.indexing.Do(s.buildRemovalIndex) }

func (s *storedSection) buildRemovalIndex() {
	s.removalLayers = make(map[string]int, countElements(s.removedBlocks))
	s.removalFilter = make([]uint64, 1<<bits.Len(uint(countElements(s.removedBlocks)/8)))
	for _, block := range s.removedBlocks {
		for message := range block.iterateMessages() {
			word, mask := s.locateInFilter(message)
			s.removalLayers[unsafe.String(unsafe.SliceData(message), len(message))], *word = block.layer, *word|mask
		}
	}
}

func (s *storedSection) locateInFilter(message []byte) (word *uint64, mask uint64) {
	hash := xxh3.Hash(message)
	return &s.removalFilter[hash>>12&uint64(len(s.removalFilter)-1)], 1<<(hash&63) | 1<<(hash>>6&63)
}

// iterateLiveMessages skips the elements of block that a later layer removes. Calls for different blocks may run concurrently.
func (s *storedSection) iterateLiveMessages(block elementBlock) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for message := range block.iterateMessages() {
			if word, mask := s.locateInFilter(message); *word&mask == mask && s.removalLayers[string(message)] > block.layer {
				s.skippedCount.Add(1)
			} else if !yield(message) {
				return
			}
		}
	}
}

// checkRemovals requires that iterateLiveMessages has run once for every block.
func (s *storedSection) checkRemovals() error {
	if expected := countElements(s.removedBlocks); int(s.skippedCount.Load()) != expected {
		return fmt.Errorf("section %d: the %d removals of the increments match %d elements", s.number, expected, s.skippedCount.Load())
	}
	return nil
}

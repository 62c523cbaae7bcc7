package resync

import (
	"container/list"
	"context"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	maxCacheSize      = 64 << 20
	cacheItemOverhead = 256
	// claimTimeout is how long switches wait for one comparison. One of them then starts its own.
	claimTimeout = 500 * time.Millisecond
)

// A difference takes a segment to the state with the digest result.
type difference struct {
	update flowtable.Update
	result flowtable.Digest
	// needsSegment replaces update if most of the segment differs.
	needsSegment bool
}

type cacheItem struct {
	base flowtable.SegmentDigest
	difference
}

func (i cacheItem) getSize() int { return cap(i.update.Encoded) + cacheItemOverhead }

// A claim is a comparison in progress, which other switches with the same digest await.
type claim struct {
	endTime time.Time
	done    chan struct{}
	// found leads to the end of log. They are set before done is closed, unless the comparison has failed.
	found difference
	log   *updatelog.Log
}

// hasResult accepts a nil claim.
func (c *claim) hasResult() bool {
	if c == nil {
		return false
	}
	select {
	case <-c.done:
		return c.log != nil
	default:
		return false
	}
}

func (c *claim) wait(ctx context.Context) error {
	select {
	case <-c.done:
	case <-time.After(time.Until(c.endTime)):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// A differenceCache holds the most recently used differences by the digest from which they start.
type differenceCache struct {
	mutex    sync.Mutex
	items    list.List // Of cacheItem, the least recently used first.
	elements map[flowtable.SegmentDigest]*list.Element
	size     int
	claims   map[flowtable.SegmentDigest]*claim
}

func newDifferenceCache() differenceCache {
	return differenceCache{elements: map[flowtable.SegmentDigest]*list.Element{}, claims: map[flowtable.SegmentDigest]*claim{}}
}

func (c *differenceCache) getDifference(base flowtable.SegmentDigest) (_ difference, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[base]
	if element == nil {
		return difference{}, false
	}
	c.items.MoveToBack(element)
	return element.Value.(cacheItem).difference, true
}

func (c *differenceCache) putDifference(base flowtable.SegmentDigest, added difference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if replaced := c.elements[base]; replaced != nil {
		c.removeElement(replaced)
	}
	item := cacheItem{base, added}
	c.elements[base] = c.items.PushBack(item)
	for c.size += item.getSize(); c.size > maxCacheSize; {
		c.removeElement(c.items.Front())
	}
}

func (c *differenceCache) removeElement(element *list.Element) {
	item := c.items.Remove(element).(cacheItem)
	delete(c.elements, item.base)
	c.size -= item.getSize()
}

// claimComparison returns a new claim, which the caller must release, or else the claim of another switch.
func (c *differenceCache) claimComparison(base flowtable.SegmentDigest) (_ *claim, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if existing := c.claims[base]; existing != nil && now.Before(existing.endTime) {
		return existing, false
	}
	c.claims[base] = &claim{endTime: now.Add(claimTimeout), done: make(chan struct{})}
	return c.claims[base], true
}

func (c *differenceCache) releaseClaim(base flowtable.SegmentDigest, released *claim) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.claims[base] == released {
		delete(c.claims, base)
	}
	close(released.done)
}

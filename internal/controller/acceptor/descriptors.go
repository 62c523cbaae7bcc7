package acceptor

import (
	"container/list"
	"errors"
	"math"
	"sync"
	"syscall"
	"time"
)

const (
	// The log, the peers and the API keep one in reserveDivisor of the descriptors, and at least minReserveCount or half of them.
	reserveDivisor  = 8
	minReserveCount = 128
	// One in headroomDivisor of the budget stays free of streams and standbys, so that a full replica can still read and
	// answer admission requests.
	headroomDivisor = 32
	// At the end of the budget, a connection is closed that has sent no ClientHello for maxUnidentifiedAge, or has not completed
	// its handshake within maxHandshakeAge.
	maxUnidentifiedAge = time.Second
	maxHandshakeAge    = maxQueueDelay + 2*time.Second
)

var errEvicted = errors.New("the replica needs the connection's file descriptor")

// A class tells what a connection is used for.
type class int

const (
	classUnidentified class = iota // It has sent no ClientHello.
	classDeferred                  // Its switch has another stream, and this replica is not current.
	classStandby
	classHandshake // It is to become a stream.
	classStream
	classCount
)

var classNames = [classCount]string{"unidentified", "deferred", "standby", "handshake", "stream"}

func getProcessDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(limit.Cur, math.MaxInt32))
}

// A descriptorTable counts the connections of switches against a budget.
type descriptorTable struct {
	mutex   sync.Mutex
	budget  int
	classes [classCount]list.List // Of *Connection, in the order in which they entered the class.
}

// A descriptor is the entry of a connection in a descriptorTable, whose mutex guards it.
type descriptor struct {
	element   *list.Element // Nil once the connection is closed.
	class     class
	entryTime time.Time
}

func (t *descriptorTable) setLimit(descriptorLimit int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.budget = descriptorLimit - max(descriptorLimit/reserveDivisor, min(minReserveCount, descriptorLimit/2))
}

// getCapacity returns how many connections may be identified. The caller holds the mutex.
func (t *descriptorTable) getCapacity() int { return t.budget - 1 - t.budget/headroomDivisor }

// countFrom returns the connections of first and of the later classes.
func (t *descriptorTable) countFrom(first class) (count int) {
	for index := first; index < classCount; index++ {
		count += t.classes[index].Len()
	}
	return count
}

func (t *descriptorTable) insert(c *Connection, target class) {
	c.descriptor = descriptor{t.classes[target].PushBack(c), target, time.Now()}
}

func (t *descriptorTable) unlink(c *Connection) {
	if c.descriptor.element != nil {
		t.classes[c.descriptor.class].Remove(c.descriptor.element)
		c.descriptor.element = nil
	}
}

func (t *descriptorTable) add(c *Connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.insert(c, classUnidentified)
}

func (t *descriptorTable) remove(c *Connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unlink(c)
}

// setClass reports whether the budget has room for c in target. If evicted is not nil, the caller closes it.
func (t *descriptorTable) setClass(c *Connection, target class) (hasRoom bool, evicted *Connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// Streams displace the connections of the classes before classHandshake, which displace nothing.
	first := classDeferred
	if target >= classHandshake {
		first = classHandshake
	}
	count := t.countFrom(first)
	if c.descriptor.class >= first {
		count--
	}
	switch {
	case c.descriptor.element == nil:
		return false, nil
	case count < t.getCapacity() || target == classStream && c.descriptor.class == classHandshake:
	case target < classHandshake:
		return false, nil
	default:
		if evicted = t.takeOldest(classHandshake, maxHandshakeAge); evicted == nil {
			return false, nil
		}
	}
	t.unlink(c)
	t.insert(c, target)
	return true, evicted
}

// takeOldest removes the first connection of a class if it has been there for minAge. Otherwise it returns nil.
func (t *descriptorTable) takeOldest(source class, minAge time.Duration) *Connection {
	first := t.classes[source].Front()
	if first == nil || time.Since(first.Value.(*Connection).descriptor.entryTime) < minAge {
		return nil
	}
	c := first.Value.(*Connection)
	t.unlink(c)
	return c
}

// takeExcess removes the connection to close next while the budget is exceeded. That is nil if none may be closed yet.
// Streams exceed the capacity only after the process's limit was lowered.
func (t *descriptorTable) takeExcess() (_ *Connection, isExceeded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.countFrom(classUnidentified) <= t.budget && t.countFrom(classHandshake) <= t.getCapacity() {
		return nil, false
	}
	sources := []class{classDeferred, classStandby}
	if t.countFrom(classHandshake) > t.getCapacity() {
		sources = append(sources, classHandshake, classStream)
	}
	for _, source := range sources {
		if c := t.takeOldest(source, 0); c != nil {
			return c, true
		}
	}
	return t.takeOldest(classUnidentified, maxUnidentifiedAge), true
}

// getUsage returns the connections of each class, and how many of them may be streams.
func (t *descriptorTable) getUsage() (counts [classCount]int, capacity int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range counts {
		counts[index] = t.classes[index].Len()
	}
	return counts, t.getCapacity()
}

package admission

import (
	"container/list"
	"io"
	"math"
	"sync"
)

// The owner of a connection is a tenant's id, the id of a read-only or join token, or one of these.
const (
	OwnerOperators uint64 = 0
	OwnerAnonymous uint64 = math.MaxUint64
)

// A ConnectionPool bounds open connections without ever refusing a new one, whose owner is not yet known. When the
// pool is full, it closes a connection of the owner that has most: the one idle for longest, or else the oldest.
type ConnectionPool struct {
	capacity int
	// maxIdleCount bounds the idle connections of each owner other than OwnerOperators.
	maxIdleCount int

	mutex  sync.Mutex
	count  int
	groups map[uint64]*connectionGroup
}

type connectionGroup struct{ idle, active list.List }

func (g *connectionGroup) countConnections() int { return g.idle.Len() + g.active.Len() }

func (g *connectionGroup) getList(isIdle bool) *list.List {
	if isIdle {
		return &g.idle
	}
	return &g.active
}

// A Connection is a member of a ConnectionPool.
type Connection struct {
	pool   *ConnectionPool
	socket io.Closer
	owner  uint64
	isIdle bool
	// element is nil after the connection has left the pool.
	element *list.Element
}

// NewConnectionPool returns an empty pool.
func NewConnectionPool(capacity, maxIdleCount int) *ConnectionPool {
	return &ConnectionPool{capacity: capacity, maxIdleCount: maxIdleCount, groups: map[uint64]*connectionGroup{}}
}

// Add returns an active connection of OwnerAnonymous. Closing socket must not block.
func (p *ConnectionPool) Add(socket io.Closer) *Connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count >= p.capacity {
		largest := new(connectionGroup)
		for _, group := range p.groups {
			if group.countConnections() > largest.countConnections() {
				largest = group
			}
		}
		largest.evictConnection()
	}
	connection := &Connection{pool: p, socket: socket, owner: OwnerAnonymous}
	connection.link()
	return connection
}

func (g *connectionGroup) evictConnection() {
	evicted := g.getList(g.idle.Len() > 0).Front().Value.(*Connection)
	evicted.unlink()
	evicted.CloseSocket()
}

// SetOwner attributes the connection to the sender of its latest authenticated request.
func (c *Connection) SetOwner(owner uint64) { c.relink(func() { c.owner = owner }) }

// SetIdle records whether the connection is between requests.
func (c *Connection) SetIdle(isIdle bool) { c.relink(func() { c.isIdle = isIdle }) }

// CloseSocket makes the blocked reads and writes of the connection fail.
func (c *Connection) CloseSocket() {
	_ = c.socket.Close() // This fails only if the socket is already closed.
}

// Remove records that the connection is closed.
func (c *Connection) Remove() {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if c.element != nil {
		c.unlink()
	}
}

func (c *Connection) relink(update func()) {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if c.element == nil {
		return
	}
	c.unlink()
	update()
	c.link()
	if group := c.pool.groups[c.owner]; c.owner != OwnerOperators && group.idle.Len() > c.pool.maxIdleCount {
		group.evictConnection()
	}
}

func (c *Connection) link() {
	if c.pool.groups[c.owner] == nil {
		c.pool.groups[c.owner] = new(connectionGroup)
	}
	c.element = c.pool.groups[c.owner].getList(c.isIdle).PushBack(c)
	c.pool.count++
}

func (c *Connection) unlink() {
	group := c.pool.groups[c.owner]
	group.getList(c.isIdle).Remove(c.element)
	c.element = nil
	c.pool.count--
	if group.countConnections() == 0 {
		delete(c.pool.groups, c.owner)
	}
}

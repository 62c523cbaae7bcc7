// Package fairshare accounts for a resource that is shared by tenant, and then by port. Taking from the
// account that SelectVictim names, whenever the resource is exhausted, converges to max-min fair shares.
package fairshare

import "container/heap"

// An Account holds one port's share. Value belongs to the caller.
type Account[T any] struct {
	Value T

	// A tenant is an Account too, with its ports as children.
	id        uint64
	size      int
	parent    *Account[T]
	children  maxHeap[T]
	heapIndex int
}

// Size returns the sum of the amounts that were added to the account.
func (a *Account[T]) Size() int { return a.size }

// GetIDs returns the port and the tenant of an open account.
func (a *Account[T]) GetIDs() (portID, tenantID uint64) { return a.id, a.parent.id }

// A Ledger is a set of accounts. Its operations take logarithmic time. Its zero value is empty,
// and it is not safe for concurrent use.
type Ledger[T any] struct {
	ports, tenants map[uint64]*Account[T]
	root           Account[T]
}

// GetTotalSize returns the sum of the sizes of all accounts.
func (l *Ledger[T]) GetTotalSize() int { return l.root.size }

// GetAccount returns the account of portID, or nil.
func (l *Ledger[T]) GetAccount(portID uint64) *Account[T] { return l.ports[portID] }

// IterateAccounts yields every account. The caller may close or reassign them meanwhile.
func (l *Ledger[T]) IterateAccounts(yield func(*Account[T]) bool) {
	for _, account := range l.ports {
		if !yield(account) {
			return
		}
	}
}

// OpenAccount returns an empty account for portID, which must have none.
func (l *Ledger[T]) OpenAccount(tenantID, portID uint64) *Account[T] {
	if l.ports == nil {
		l.ports, l.tenants = make(map[uint64]*Account[T]), make(map[uint64]*Account[T])
	}
	account := &Account[T]{id: portID}
	l.ports[portID] = account
	l.attachToTenant(account, tenantID)
	return account
}

// CloseAccount removes an empty account.
func (l *Ledger[T]) CloseAccount(account *Account[T]) {
	l.detachFromTenant(account)
	delete(l.ports, account.id)
}

// AddSize adds amount, which may be negative, to account and to its tenant.
func (l *Ledger[T]) AddSize(account *Account[T], amount int) {
	l.root.size += amount
	for ; account.parent != nil; account = account.parent {
		account.size += amount
		heap.Fix(&account.parent.children, account.heapIndex)
	}
}

// SetTenant moves account to tenantID.
func (l *Ledger[T]) SetTenant(account *Account[T], tenantID uint64) {
	if account.parent.id == tenantID {
		return
	}
	size := account.size
	l.AddSize(account, -size)
	l.detachFromTenant(account)
	l.attachToTenant(account, tenantID)
	l.AddSize(account, size)
}

// SelectVictim returns the largest account of the largest tenant, or nil if there is no account.
func (l *Ledger[T]) SelectVictim() *Account[T] {
	if len(l.root.children) == 0 {
		return nil
	}
	return l.root.children[0].children[0]
}

func (l *Ledger[T]) attachToTenant(account *Account[T], tenantID uint64) {
	tenant := l.tenants[tenantID]
	if tenant == nil {
		tenant = &Account[T]{id: tenantID, parent: &l.root}
		l.tenants[tenantID] = tenant
		heap.Push(&l.root.children, tenant)
	}
	account.parent = tenant
	heap.Push(&tenant.children, account)
}

func (l *Ledger[T]) detachFromTenant(account *Account[T]) {
	tenant := account.parent
	heap.Remove(&tenant.children, account.heapIndex)
	if len(tenant.children) == 0 {
		heap.Remove(&l.root.children, tenant.heapIndex)
		delete(l.tenants, tenant.id)
	}
}

// maxHeap implements heap.Interface, with the largest account first.
type maxHeap[T any] []*Account[T]

func (h *maxHeap[T]) Len() int { return len(*h) }

func (h *maxHeap[T]) Less(i, j int) bool { return (*h)[i].size > (*h)[j].size }

func (h *maxHeap[T]) Swap(i, j int) {
	accounts := *h
	accounts[i], accounts[j] = accounts[j], accounts[i]
	accounts[i].heapIndex, accounts[j].heapIndex = i, j
}

func (h *maxHeap[T]) Push(element any) {
	account := element.(*Account[T])
	account.heapIndex = len(*h)
	*h = append(*h, account)
}

func (h *maxHeap[T]) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}

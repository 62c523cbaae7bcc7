package collection

// A WeightedQueue is a FIFO queue that tracks the total weight of its items. Items are never overwritten, so a
// snapshot shares their array.
type WeightedQueue[T interface{ GetWeight() int }] struct {
	Items      []T
	FirstIndex int // The number of items that were removed.
	Weight     int
	// RemovedWeight is that of the removed items that the array may still hold.
	RemovedWeight int
}

// PushItem appends item.
func (q *WeightedQueue[T]) PushItem(item T) {
	q.Items = append(q.Items, item)
	q.Weight += item.GetWeight()
}

// PopItem removes the first item, which must exist.
func (q *WeightedQueue[T]) PopItem() T {
	item := q.Items[0]
	q.Items = q.Items[1:]
	q.FirstIndex++
	q.Weight -= item.GetWeight()
	q.RemovedWeight += item.GetWeight()
	if q.RemovedWeight > q.Weight/2 {
		q.Items, q.RemovedWeight = CopyWithHeadroom(q.Items), 0
	}
	return item
}

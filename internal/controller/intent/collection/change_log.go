package collection

// A ChangeLog lists the values that a container has lost and gained since the last call of Take. It records nothing before the first
// call, or if it is nil. A replacement is a removal and an addition.
type ChangeLog[T any] struct {
	isStarted      bool
	removed, added []T
}

// RecordRemoval requires that value is never modified.
func (l *ChangeLog[T]) RecordRemoval(value T) {
	if l != nil && l.isStarted {
		l.removed = append(l.removed, value)
	}
}

// RecordAddition requires that value is never modified.
func (l *ChangeLog[T]) RecordAddition(value T) {
	if l != nil && l.isStarted {
		l.added = append(l.added, value)
	}
}

// Len returns the number of recorded removals and additions.
func (l *ChangeLog[T]) Len() int { return len(l.removed) + len(l.added) }

// Take empties the log, and returns its values in the order of their recording.
func (l *ChangeLog[T]) Take() (removed, added []T) {
	removed, added = l.removed, l.added
	*l = ChangeLog[T]{true, allocateSimilar(removed), allocateSimilar(added)}
	return removed, added
}

// allocateSimilar returns an empty slice that can usually take as many values again. Growing one allocates five times its final size.
func allocateSimilar[T any](values []T) []T {
	const maxCapacity = 16 << 10
	return make([]T, 0, min(len(values)*9/8, maxCapacity))
}

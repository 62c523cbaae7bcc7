package collection

import (
	"cmp"
	"iter"
	"slices"
)

// MapSequence yields the converted values.
func MapSequence[A, B any](values iter.Seq[A], convert func(A) B) iter.Seq[B] {
	return func(yield func(B) bool) {
		values(func(value A) bool { return yield(convert(value)) })
	}
}

// FlattenSequence concatenates the sequences into which expand turns each of sources.
func FlattenSequence[A, B any](sources iter.Seq[A], expand func(A) iter.Seq[B]) iter.Seq[B] {
	return func(yield func(B) bool) {
		for source := range sources {
			for value := range expand(source) {
				if !yield(value) {
					return
				}
			}
		}
	}
}

// ConcatenateSequences yields the values of each sequence in turn.
func ConcatenateSequences[T any](sequences ...iter.Seq[T]) iter.Seq[T] {
	return FlattenSequence(slices.Values(sequences), func(sequence iter.Seq[T]) iter.Seq[T] { return sequence })
}

// SortLater returns a sequence that sorts values by id when it is iterated.
func SortLater[T any](values iter.Seq[T], getID func(T) uint64) iter.Seq[T] {
	return func(yield func(T) bool) {
		slices.Values(slices.SortedFunc(values, func(a, b T) int { return cmp.Compare(getID(a), getID(b)) }))(yield)
	}
}

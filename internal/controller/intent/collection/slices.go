package collection

import (
	"cmp"
	"slices"
)

// MapSlice returns nil if values is empty.
func MapSlice[A, B any](values []A, convert func(A) B) []B {
	results := slices.Grow([]B(nil), len(values))
	for _, value := range values {
		results = append(results, convert(value))
	}
	return results
}

// InsertSorted merges additions into values, in place if they fit. Both must be sorted.
func InsertSorted[T any](values, additions []T, compare func(a, b T) int) []T {
	end := len(values)
	values = append(values, additions...)
	index := len(additions) - 1
	for ; index >= 0 && end > 0; index-- {
		start, _ := slices.BinarySearchFunc(values[:end], additions[index], compare)
		copy(values[start+index+1:], values[start:end])
		values[start+index], end = additions[index], start
	}
	copy(values, additions[:index+1])
	return values
}

// ShrinkSlice copies values if their array is mostly unused.
func ShrinkSlice[T any](values []T) []T {
	if cap(values) > 4*len(values)+4 {
		return append([]T(nil), values...)
	}
	return values
}

// SortUnique sorts values in place, and removes duplicates.
func SortUnique[T cmp.Ordered](values []T) []T {
	slices.Sort(values)
	return slices.Compact(values)
}

// CopyWithHeadroom returns a copy of items with half as much spare capacity.
func CopyWithHeadroom[T any](items []T) []T { return append(make([]T, 0, len(items)*3/2+1), items...) }

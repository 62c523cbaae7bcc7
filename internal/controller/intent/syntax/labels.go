package syntax

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	MaxLabelCount       = 64
	MaxLabelValueLength = 255
	// MaxLabelListSize bounds the keys and values of one resource together.
	MaxLabelListSize = 4096
)

// ParseLabels returns each label as "key=value", in the order of the keys.
func ParseLabels(field string, labels map[string]string) ([]string, *Error) {
	if err := validateLength(field, len(labels), MaxLabelCount); err != nil {
		return nil, err
	}
	isForbidden := func(character rune) bool { return character == utf8.RuneError || !isPrintable(character) }
	var parsed []string
	size := 0
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		value := labels[key]
		if key == "" || len(key) > MaxNameLength || strings.ContainsAny(key, "= ") || strings.ContainsFunc(key, isForbidden) {
			return nil, NewInvalidError(field, key, fmt.Sprintf(`a key of 1 to %d bytes of printable text without spaces or "="`, MaxNameLength))
		}
		if len(value) > MaxLabelValueLength || strings.ContainsFunc(value, isForbidden) {
			return nil, NewInvalidError(field, value,
				fmt.Sprintf("at most %d bytes of printable text as the value of %s", MaxLabelValueLength, QuoteText(key)))
		}
		parsed, size = append(parsed, key+"="+value), size+len(key)+len(value)
	}
	if size > MaxLabelListSize {
		return nil, NewError(CodeInvalid, field, "the keys and values in %s have %d bytes in total, expected at most %d", field, size, MaxLabelListSize)
	}
	return parsed, nil
}

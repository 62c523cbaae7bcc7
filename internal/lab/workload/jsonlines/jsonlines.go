// Package jsonlines encodes and decodes files with one JSON value per line, on all processors.
package jsonlines

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"norvale.example/fabric/internal/lab/workload/parallel"
)

// Encode returns one line for each of values.
func Encode[T any](values []T) ([]byte, error) {
	lines := make([][]byte, len(values)+1) // The last is empty.
	err := parallel.ForEach(len(values), func(index int) (err error) {
		lines[index], err = json.Marshal(&values[index])
		return err
	})
	return bytes.Join(lines, []byte("\n")), err
}

// Decode returns the value of each line that is not blank. An error names the first invalid line.
func Decode[T any](data []byte, unmarshal func(line []byte, value any) error) ([]T, error) {
	type line struct {
		number int
		text   []byte
	}
	var lines []line
	lineCount := 0
	for text := range bytes.Lines(data) {
		lineCount++
		if len(bytes.TrimSpace(text)) > 0 {
			lines = append(lines, line{lineCount, text})
		}
	}
	values := slices.Grow([]T(nil), len(lines))[:len(lines)]
	return values, parallel.ForEach(len(lines), func(index int) error {
		if err := unmarshal(lines[index].text, &values[index]); err != nil {
			return fmt.Errorf("line %d: %w", lines[index].number, err)
		}
		return nil
	})
}

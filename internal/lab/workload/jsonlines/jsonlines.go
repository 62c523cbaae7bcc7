// Package jsonlines encodes and decodes files with one JSON value per line, on all processors.
package jsonlines

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"sync"
)

// Encode returns one line for each of values.
func Encode[T any](values []T) ([]byte, error) {
	parts := make([][]byte, runtime.GOMAXPROCS(0))
	err := processParts(len(parts), len(values), func(partIndex, index int) error {
		line, err := json.Marshal(&values[index])
		parts[partIndex] = append(append(parts[partIndex], line...), '\n')
		return err
	})
	return slices.Concat(parts...), err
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
	return values, processParts(runtime.GOMAXPROCS(0), len(lines), func(_, index int) error {
		if err := unmarshal(lines[index].text, &values[index]); err != nil {
			return fmt.Errorf("line %d: %w", lines[index].number, err)
		}
		return nil
	})
}

// processParts divides the indexes below count among partCount goroutines, and returns the error of the lowest index.
func processParts(partCount, count int, process func(partIndex, index int) error) error {
	errs := make([]error, partCount)
	var group sync.WaitGroup
	for partIndex := range partCount {
		group.Go(func() {
			for index := count * partIndex / partCount; index < count*(partIndex+1)/partCount; index++ {
				if err := process(partIndex, index); err != nil {
					errs[partIndex] = err
					return
				}
			}
		})
	}
	group.Wait()
	return cmp.Or(errs...)
}

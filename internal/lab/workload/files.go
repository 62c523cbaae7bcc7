package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	jsonv2 "github.com/go-json-experiment/json"

	"norvale.example/fabric/client"
)

const (
	topologyFile = "topology.json"
	eventsFile   = "events.jsonl"
	trafficFile  = "traffic.json"
	criteriaFile = "criteria.json"
)

// strictRules rejects an unknown field in a rule, because ignoring it would widen the match.
// Unknown fields elsewhere are annotations.
var strictRules = jsonv2.WithUnmarshalers(jsonv2.UnmarshalFunc(func(data []byte, rule *client.Rule) error {
	return jsonv2.Unmarshal(data, rule, jsonv2.RejectUnknownMembers(true))
}))

// Load reads and validates the workload in directory.
func Load(directory string) (*Workload, error) {
	w := &Workload{}
	files := []struct {
		name   string
		decode func(data []byte) error
	}{
		{topologyFile, func(data []byte) error { return jsonv2.Unmarshal(data, &w.Topology, strictRules) }},
		{eventsFile, w.decodeEvents},
		{trafficFile, func(data []byte) error { return jsonv2.Unmarshal(data, &w.Traffic) }},
		{criteriaFile, func(data []byte) error { return jsonv2.Unmarshal(data, &w.Criteria, jsonv2.RejectUnknownMembers(true)) }},
	}
	for _, file := range files {
		path := filepath.Join(directory, file.name)
		data, err := os.ReadFile(path)
		if file.name == criteriaFile && errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("read workload: %w", err)
		}
		if err := file.decode(bytes.TrimPrefix(data, []byte("\ufeff"))); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if err := w.Validate(); err != nil {
		return nil, fmt.Errorf("workload %s: %w", directory, err)
	}
	return w, nil
}

func (w *Workload) decodeEvents(data []byte) error {
	lineNumber := 0
	for line := range bytes.Lines(data) {
		lineNumber++
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var event Event
		if err := jsonv2.Unmarshal(line, &event, strictRules); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		w.Events = append(w.Events, event)
	}
	return nil
}

// Save writes w to directory, which it creates if necessary.
func (w *Workload) Save(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return errors.Join(
		writeLines(filepath.Join(directory, topologyFile), w.Topology),
		writeLines(filepath.Join(directory, eventsFile), w.Events...),
		writeLines(filepath.Join(directory, trafficFile), w.Traffic),
		writeLines(filepath.Join(directory, criteriaFile), w.Criteria),
	)
}

func writeLines[T any](path string, values ...T) error {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	for index := range values {
		if err := encoder.Encode(&values[index]); err != nil {
			return fmt.Errorf("encode %s: %w", path, err)
		}
	}
	return os.WriteFile(path, buffer.Bytes(), 0o644)
}

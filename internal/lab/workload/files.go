package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	jsonv2 "github.com/go-json-experiment/json"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/workload/jsonlines"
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

func (w *Workload) decodeEvents(data []byte) (err error) {
	w.Events, err = jsonlines.Decode[Event](data, func(line []byte, event any) error { return jsonv2.Unmarshal(line, event, strictRules) })
	return err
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
	data, err := jsonlines.Encode(values)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, data, 0o644)
}

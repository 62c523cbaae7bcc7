package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/workload/jsonlines"
	"norvale.example/fabric/internal/lab/workload/parallel"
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
		{topologyFile, w.decodeTopology},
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

// encodedTopology defers the tenants, so that all processors can decode them.
type encodedTopology struct {
	*Topology
	Tenants []jsontext.Value `json:"tenants"`
}

func (w *Workload) decodeTopology(data []byte) error {
	encoded := encodedTopology{Topology: &w.Topology}
	if err := jsonv2.Unmarshal(data, &encoded); err != nil {
		return err
	}
	w.Topology.Tenants = make([]Tenant, len(encoded.Tenants))
	return parallel.ForEach(len(encoded.Tenants), func(index int) error {
		if err := jsonv2.Unmarshal(encoded.Tenants[index], &w.Topology.Tenants[index], strictRules); err != nil {
			return fmt.Errorf("tenants[%d]: %w", index, err)
		}
		return nil
	})
}

// writeTopology inserts the tenants into the encoding of the rest, because an encoder would parse them again on one processor.
func (w *Workload) writeTopology(path string) error {
	rest := w.Topology
	rest.Tenants = []Tenant{}
	data, err := json.Marshal(rest)
	tenants, tenantsErr := jsonlines.Encode(w.Topology.Tenants)
	if err := cmp.Or(err, tenantsErr); err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	const listStart = `"tenants":[`
	before, after, _ := bytes.Cut(data, []byte(listStart))
	tenants = bytes.TrimSuffix(tenants, []byte("\n"))
	for line := range bytes.Lines(tenants) {
		if last := len(line) - 1; line[last] == '\n' {
			line[last] = ','
		}
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = (&net.Buffers{before, []byte(listStart), tenants, after, []byte("\n")}).WriteTo(file)
	return errors.Join(err, file.Close())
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
	var topology errgroup.Group
	topology.Go(func() error { return w.writeTopology(filepath.Join(directory, topologyFile)) })
	return errors.Join(
		writeLines(filepath.Join(directory, eventsFile), w.Events...),
		writeLines(filepath.Join(directory, trafficFile), w.Traffic),
		writeLines(filepath.Join(directory, criteriaFile), w.Criteria),
		topology.Wait(),
	)
}

func writeLines[T any](path string, values ...T) error {
	data, err := jsonlines.Encode(values)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, data, 0o644)
}

package api

import (
	"bytes"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica/status"
)

// maxAccessChecksPerLock bounds the time for which the applier waits.
const maxAccessChecksPerLock = 64

// checkVersionAccess separates the versions that the actor of r may read from the others.
func (s *server) checkVersionAccess(r *request, versions []uint64) (readable []uint64, refusals []status.VersionResult) {
	if !r.isFromTenant() {
		return versions, nil
	}
	for chunk := range slices.Chunk(versions, maxAccessChecksPerLock) {
		s.Replica.ReadLocal(func(state *intent.State) {
			for _, version := range chunk {
				if err := state.CheckVersionAccess(r.actor, version, r.storedEntries); err != nil {
					refusals = append(refusals, status.VersionResult{Version: version, Err: err})
				} else {
					readable = append(readable, version)
				}
			}
		})
	}
	return readable, refusals
}

// addEnforcement sets the Enforcement of each accepted result. A version whose wait fails gets a WaitError instead.
func (s *server) addEnforcement(r *request, results []client.BatchResult, wait time.Duration) {
	var versions []uint64
	indexes := map[uint64]int{}
	for index, result := range results {
		if result.Error == nil {
			versions = append(versions, result.Version)
			indexes[result.Version] = index
		}
	}
	s.waitForVersions(r, status.EnforcementQuery{Wait: wait}, versions, func(finished []status.VersionResult) {
		for _, result := range finished {
			batchResult := &results[indexes[result.Version]]
			if result.Err != nil {
				batchResult.WaitError = convertError(result.Err)
			} else {
				batchResult.Enforcement = &result.Enforcement
			}
		}
	})
}

func (s *server) newEnforcementStreamHandler() handler {
	result := newStreamHandler[client.VersionEnforcement](contentTypeNDJSON, s.streamEnforcement)
	result.requestType = reflect.TypeFor[client.VersionList]()
	return result
}

func (s *server) streamEnforcement(r *request) error {
	var body client.VersionList
	if err := r.receiveBody(&body); err != nil {
		return err
	}
	wait, err := r.getWait()
	if err != nil {
		return err
	}
	if count := len(body.Versions); count == 0 || count > client.MaxBatchLength {
		return newFieldProblem("versions", "has %d elements, expected 1 to %d", count, client.MaxBatchLength)
	}
	if err := s.admitVersionQueries(r, len(body.Versions)); err != nil {
		return err
	}
	if err := r.reserveWaitMemory(len(body.Versions)); err != nil {
		return err
	}
	if err := s.loadStoredEntries(r, body.Versions); err != nil {
		return err
	}
	readable, refusals := s.checkVersionAccess(r, body.Versions)
	if len(refusals) > 0 {
		r.writeEnforcementLines(refusals)
	}
	s.waitForVersions(r, status.EnforcementQuery{Wait: wait}, readable, r.writeEnforcementLines)
	return nil
}

func (r *request) writeEnforcementLines(results []status.VersionResult) {
	var lines bytes.Buffer
	encoder := jsontext.NewEncoder(&lines, encodingOptions)
	for index := range results {
		result := &results[index]
		line := client.VersionEnforcement{Version: result.Version, Enforcement: &result.Enforcement}
		if result.Err != nil {
			line.Enforcement, line.Error = nil, convertError(result.Err)
		}
		_ = json.MarshalEncode(encoder, &line) // It has only strings, integers and booleans.
	}
	// A write fails only if the client has disconnected, which ends the waits.
	_, _ = r.writer.Write(lines.Bytes())
	_ = http.NewResponseController(r.writer).Flush()
}

package api

import (
	"cmp"
	"net/http"
	"reflect"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
)

// versionWaitMemorySize covers the goroutine that waits for one version.
const versionWaitMemorySize = 8 << 10

func (r *request) reserveWaitMemory(versionCount int) error {
	return r.reserveMemory(int64(versionCount) * versionWaitMemorySize)
}

// startVersionWaits returns a channel that receives one element for each version, as soon as its own wait ends.
func (s *server) startVersionWaits(r *request, versions []uint64, wait time.Duration) <-chan client.VersionEnforcement {
	results := make(chan client.VersionEnforcement, len(versions))
	for _, version := range versions {
		go func() { results <- s.waitForVersion(r, version, wait) }()
	}
	return results
}

func (s *server) waitForVersion(r *request, version uint64, wait time.Duration) client.VersionEnforcement {
	var enforcement client.Enforcement
	var err error
	if r.isFromTenant() {
		s.Replica.ReadLocal(func(state *intent.State) { err = state.CheckVersionAccess(r.actor, version) })
	}
	if err == nil {
		enforcement, err = s.waitForEnforcement(r, replica.EnforcementQuery{Version: version, Wait: wait})
	}
	if err != nil {
		return client.VersionEnforcement{Version: version, Error: convertError(err)}
	}
	return client.VersionEnforcement{Version: version, Enforcement: &enforcement}
}

// addEnforcement sets the Enforcement of each accepted result. A version whose wait fails is reported as not enforced.
func (s *server) addEnforcement(r *request, results []client.BatchResult, wait time.Duration) {
	var versions []uint64
	indexes := map[uint64]int{}
	for index, result := range results {
		if result.Error == nil {
			versions = append(versions, result.Version)
			indexes[result.Version] = index
		}
	}
	lines := s.startVersionWaits(r, versions, wait)
	for range versions {
		line := <-lines
		results[indexes[line.Version]].Enforcement = cmp.Or(line.Enforcement, &client.Enforcement{})
	}
}

func (s *server) newEnforcementStreamHandler() handler {
	result := newStreamHandler[client.VersionEnforcement](contentTypeNDJSON, s.streamEnforcement)
	result.requestType = reflect.TypeFor[client.VersionList]()
	return result
}

func (s *server) streamEnforcement(r *request) error {
	wait, err := r.getWait()
	if err != nil {
		return err
	}
	var body client.VersionList
	if err := r.decodeBody(&body); err != nil {
		return err
	}
	if count := len(body.Versions); count == 0 || count > client.MaxBatchLength {
		return newFieldProblem("versions", "has %d elements, expected 1 to %d", count, client.MaxBatchLength)
	}
	if err := r.reserveWaitMemory(len(body.Versions)); err != nil {
		return err
	}
	lines := s.startVersionWaits(r, body.Versions, wait)
	controller := http.NewResponseController(r.writer)
	// A write fails only if the client has disconnected, which ends the waits.
	for range body.Versions {
		line, _ := encodeJSON(<-lines) // It has only strings, integers and booleans.
		_, _ = r.writer.Write(line)
		if len(lines) == 0 {
			_ = controller.Flush()
		}
	}
	return nil
}

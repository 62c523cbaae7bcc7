package protocol

import (
	"fmt"

	"norvale.example/fabric/internal/wire/flowtable"
)

// AnswerTableRequest returns the digests of table, and the entries of each segment that the
// request does not list as known.
func AnswerTableRequest(table *flowtable.Table, request *DiagnosticRequest) *DiagnosticResponse {
	response := &DiagnosticResponse{Id: request.Id, Version: table.Version(), Segments: EncodeDigests(table.Segments())}
	known := IndexDigests(request.KnownSegments)
	for segment := range table.Segments() {
		if known[segment.NetworkID()] != segment.Digest() {
			response.Body = append(response.Body, segment.EncodeAddition().Encoded...)
		}
	}
	return response
}

// DecodeSegments returns the installed segments from the answer to a table request that listed
// the digests of known.
func (r *DiagnosticResponse) DecodeSegments(known []*flowtable.EntrySet) (map[uint64]*flowtable.EntrySet, error) {
	installed := make(map[uint64]*flowtable.EntrySet, len(r.Segments))
	remaining := IndexDigests(r.Segments)
	for _, segment := range known {
		if remaining[segment.NetworkID()] == segment.Digest() {
			installed[segment.NetworkID()] = segment
			delete(remaining, segment.NetworkID())
		}
	}
	delta := flowtable.Delta{Version: r.Version, Updates: r.Body}
	for _, digest := range remaining {
		delta.Digest = delta.Digest.Add(digest)
	}
	table, err := flowtable.NewTable(0).Apply(delta)
	if err != nil {
		return nil, fmt.Errorf("decode table dump: %w", err)
	}
	for segment := range table.Segments() {
		installed[segment.NetworkID()] = segment
	}
	return installed, nil
}

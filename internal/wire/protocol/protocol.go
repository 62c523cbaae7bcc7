// Package protocol defines the stream between a switch and a replica: one protocol buffer per
// frame, over mutual TLS.
//
//	switch                               replica
//	AdmissionRequest                 -->                   (in the TLS ClientHello)
//	                                 <-- AdmissionStatus ... (only if the handshake must wait, or is refused)
//	Standby                          -->                   (only on a connection opened in advance)
//	                                 <-- StandbyStatus ...
//	Hello (version, segment digests) -->
//	                                 <-- Outdated          (only if the host acknowledged a later version)
//	                                 <-- EntryHashRequest  (only for a digest that the replica does not know)
//	EntryHashes                      -->                   (both repeat for ever smaller key ranges)
//	                                 <-- Delta             (the resync, always sent)
//	Acknowledgment                   -->
//	                                 <-- Delta ...         (one in flight at a time)
//	Standby                          -->                   (only after a redirect; the connection continues with StandbyStatus)
//
// Update chunks precede a Delta whose updates exceed ChunkSize. The switch applies them only with that Delta.
// A stream has exactly one resync. Either side recovers from any inconsistency by closing it.
// Both sides ignore unknown fields, so a field that is safe to ignore needs no new Version.
package protocol

import (
	"fmt"
	"time"

	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// Version is the format version of the stream.
	Version = 1
	// FeatureLevel is the highest feature level whose entries a switch of this release can install.
	FeatureLevel = 4
	// MaxMessageSize is the largest message, in bytes, that either side accepts.
	MaxMessageSize = 128 << 20
	// StalenessLimit is how long a switch stays with a replica after that replica's last known
	// confirmation by a quorum. The rest of the 2 s revocation bound is left for the failover.
	StalenessLimit = 1300 * time.Millisecond
	// HeartbeatInterval is the longest time for which a replica sends nothing on a stream.
	HeartbeatInterval = 500 * time.Millisecond
	// A write to the table store counts as slow or stalled from these durations.
	SlowWriteDuration    = 100 * time.Millisecond
	StalledWriteDuration = 2 * time.Second
)

// GetStaleness returns the age of the sender's last confirmation by a quorum.
func (m *ReplicaMessage) GetStaleness() time.Duration { return toDuration(m.StalenessMilliseconds) }

func toDuration(milliseconds uint32) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// GetRemainingFreshness returns how long the switch waits for the next message before it leaves
// the replica. It is not positive if the replica is already stale.
func (m *ReplicaMessage) GetRemainingFreshness() time.Duration {
	return StalenessLimit - m.GetStaleness()
}

// NewHello returns a Hello with this release's format versions and the digests of table.
func NewHello(table *flowtable.Table) *Hello {
	return &Hello{
		ProtocolVersion:      Version,
		EntryFormatVersion:   flowtable.FormatVersion,
		FeatureLevel:         FeatureLevel,
		AcceptsChunks:        true,
		AcceptsRangeRequests: true,
		Version:              table.Version(),
		Segments:             EncodeDigests(table.Segments()),
	}
}

// CheckFormats returns an error unless this release can serve the switch that sent h.
func (h *Hello) CheckFormats() error {
	if h.ProtocolVersion != Version || h.EntryFormatVersion != flowtable.FormatVersion {
		return fmt.Errorf("unsupported formats: protocol_version=%d entry_format_version=%d, expected %d and %d",
			h.ProtocolVersion, h.EntryFormatVersion, Version, flowtable.FormatVersion)
	}
	return nil
}

// NewEntryHashes answers request from the table that the Hello described.
func NewEntryHashes(table *flowtable.Table, request *EntryHashRequest) (*EntryHashes, error) {
	hashes := new(EntryHashes)
	rangeRequests := request.RangeRequests
	if len(rangeRequests) != 0 && len(rangeRequests) != len(request.NetworkIds) {
		return nil, fmt.Errorf("entry hash request has %d range requests, expected %d", len(rangeRequests), len(request.NetworkIds))
	}
	for index, networkID := range request.NetworkIds {
		segment := table.GetSegment(networkID)
		if segment == nil {
			return nil, fmt.Errorf("entry hash request names network_id=%d, which is not in the table", networkID)
		}
		if len(rangeRequests) == 0 {
			hashes.Segments = append(hashes.Segments, segment.EncodeEntryHashes())
			continue
		}
		response, err := segment.AnswerRangeRequest(rangeRequests[index])
		if err != nil {
			return nil, err
		}
		hashes.Segments = append(hashes.Segments, response)
	}
	return hashes, nil
}

// ToTableDelta returns d as the argument of flowtable.Table.Apply.
func (d *Delta) ToTableDelta() flowtable.Delta {
	return flowtable.Delta{
		BaseVersion: d.BaseVersion,
		Version:     d.Version,
		Digest:      flowtable.Digest{High: d.DigestHigh, Low: d.DigestLow},
		Updates:     d.Updates,
	}
}

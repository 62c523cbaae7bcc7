package intent

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/hashchain"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/machinepb"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// snapshotSections lists the sections in the order in which they are written and loaded.
var snapshotSections = slices.Concat(
	[]snapshotSection{defineSection("metadata", captureMetadata, loadMetadata)},
	collection.MapSlice(recordKinds, kindDescriptor.newSection),
	[]snapshotSection{
		defineSection("span_intervals", captureSpanIntervals, loadSpanInterval),
		defineSection("network_versions", captureNetworkVersions, loadNetworkVersion),
		defineSection("departures", captureDepartures, loadDeparture),
		defineSection("keyed_results", captureKeyedResults, loadKeyedResult),
		defineHistorySection("operation_history", func(s *State) *history.History { return &s.history }),
		defineHistorySection("value_history", func(s *State) *history.History { return &s.valueHistory }),
		defineSection("machines", captureMachines, loadMachines),
		defineSection("version_hashes", captureVersionHashes, loadVersionHashes),
		defineSection("sessions", captureSessions, loadSession),
		defineSection("reserved_ids", captureReservedIDs, loadReservedIDs),
	},
)

// lastLevel3Section is the highest field of storedpb.Snapshot that feature level 3 has.
const lastLevel3Section = 19

// A snapshotSection stores one part of the state in one field of storedpb.Snapshot.
type snapshotSection struct {
	number protowire.Number
	// capture has exclusive access to the state and must be quick. Later writes must not change its sequence.
	// A message of the sequence may be overwritten by the next.
	capture func(*State) iter.Seq[record.Message]
	// load adds one element of that sequence to a state.
	load func(s *State, encoded []byte) error
}

func getSectionNumber(name protoreflect.Name) protowire.Number {
	return record.GetFieldNumber(new(storedpb.Snapshot), name)
}

func defineSection[M any, P record.MessagePointer[M]](
	name protoreflect.Name, capture func(*State) iter.Seq[P], load func(*State, P) error,
) snapshotSection {
	return snapshotSection{
		number: getSectionNumber(name),
		capture: func(s *State) iter.Seq[record.Message] {
			return collection.MapSequence(capture(s), func(message P) record.Message { return message })
		},
		load: func(s *State, encoded []byte) error {
			message, err := record.DecodeMessage[M, P](encoded)
			if err != nil {
				return err
			}
			return load(s, message)
		},
	}
}

// encodeLater returns a sequence of one message, which is built when the snapshot is encoded.
func encodeLater[V, M any](value V, encode func(V) M) iter.Seq[M] {
	return collection.MapSequence(slices.Values([]V{value}), encode)
}

func captureMetadata(s *State) iter.Seq[*storedpb.Metadata] {
	return slices.Values([]*storedpb.Metadata{{
		Version: s.metadata.Version, LastId: s.metadata.LastID, FeatureLevel: uint32(s.metadata.FeatureLevel),
		LastLevel1Version: s.metadata.LastLevel1Version, LastLevel1Id: s.metadata.LastLevel1ID,
		NextSweptKeyOwner: s.keyedResults.NextSweptOwner,
		Level1Tokens: collection.MapSlice(s.metadata.Level1Tokens, func(token level1Token) *storedpb.Level1Token {
			return &storedpb.Level1Token{KeyNamespace: token.keyNamespace, TokenId: token.tokenID}
		}),
		Restores: collection.MapSlice(s.metadata.Restores, func(restore Restore) *storedpb.Restore {
			return &storedpb.Restore{BackupVersion: restore.BackupVersion, Version: restore.Version, Released: restore.Released}
		}),
	}})
}

func loadMetadata(s *State, m *storedpb.Metadata) error {
	if m.FeatureLevel < Level2 || m.FeatureLevel > MaxFeatureLevel {
		return fmt.Errorf("feature level %d, expected %d to %d", m.FeatureLevel, Level2, MaxFeatureLevel)
	}
	s.metadata = metadata{
		Version: m.Version, LastID: m.LastId, FeatureLevel: int(m.FeatureLevel),
		LastLevel1Version: m.LastLevel1Version, LastLevel1ID: m.LastLevel1Id,
		Level1Tokens: collection.MapSlice(m.Level1Tokens, func(token *storedpb.Level1Token) level1Token {
			return level1Token{keyNamespace: token.KeyNamespace, tokenID: token.TokenId}
		}),
		Restores: collection.MapSlice(m.Restores, func(restore *storedpb.Restore) Restore {
			return Restore{BackupVersion: restore.BackupVersion, Version: restore.Version, Released: restore.Released}
		}),
	}
	s.keyedResults.NextSweptOwner = m.NextSweptKeyOwner
	return loadVersionHashes(s, &storedpb.VersionHashes{})
}

func captureSpanIntervals(s *State) iter.Seq[*storedpb.SpanInterval] {
	intervals := collection.ConcatenateSequences(s.spans.CaptureIntervals())
	return collection.MapSequence(intervals, func(interval span.Interval) *storedpb.SpanInterval {
		message := &storedpb.SpanInterval{NetworkId: interval.NetworkID, HostId: interval.HostID, JoinedAt: interval.JoinedAt}
		if interval.LeftAt != span.OpenEnd {
			message.LeftAt = interval.LeftAt
		}
		return message
	})
}

func loadSpanInterval(s *State, m *storedpb.SpanInterval) error {
	leftAt := cmp.Or(m.LeftAt, span.OpenEnd)
	s.spans.AddInterval(span.Interval{NetworkID: m.NetworkId, HostID: m.HostId, JoinedAt: m.JoinedAt, LeftAt: leftAt})
	return nil
}

func captureNetworkVersions(s *State) iter.Seq[*storedpb.NetworkVersion] {
	return collection.MapSequence(s.lastChanges.networks.Copy().Scan, func(last networkVersion) *storedpb.NetworkVersion {
		return &storedpb.NetworkVersion{TenantId: last.tenantID, NetworkId: last.networkID, Version: last.version}
	})
}

func loadNetworkVersion(s *State, m *storedpb.NetworkVersion) error {
	s.setNetworkVersion(networkVersion{tenantID: m.TenantId, networkID: m.NetworkId, version: m.Version})
	return nil
}

func captureDepartures(s *State) iter.Seq[*storedpb.Departure] {
	departures := s.lastChanges.departures.Copy()
	return func(yield func(*storedpb.Departure) bool) {
		departures.Scan(func(hostID, version uint64) bool { return yield(&storedpb.Departure{HostId: hostID, Version: version}) })
	}
}

func loadDeparture(s *State, m *storedpb.Departure) error {
	s.lastChanges.departures.Set(m.HostId, m.Version)
	return nil
}

func captureMachines(s *State) iter.Seq[*machinepb.MachineState] {
	return encodeLater(new(s.metadata.Machines), (*machineState).toMessage)
}

func loadMachines(s *State, m *machinepb.MachineState) (err error) {
	s.metadata.Machines, err = newMachineState(m)
	return err
}

func captureVersionHashes(s *State) iter.Seq[*storedpb.VersionHashes] {
	return encodeLater(s.hashChain, func(chain HashChain) *storedpb.VersionHashes {
		return &storedpb.VersionHashes{Hashes: chain.Encode()}
	})
}

func loadVersionHashes(s *State, m *storedpb.VersionHashes) (err error) {
	s.hashChain, err = hashchain.Decode(s.Version(), m.Hashes)
	return err
}

func captureSessions(s *State) iter.Seq[*storedpb.Session] { return s.sessions.CaptureSessions() }

func loadSession(s *State, m *storedpb.Session) error { return s.sessions.LoadSession(m) }

func captureKeyedResults(s *State) iter.Seq[*storedpb.KeyedResult] {
	return s.keyedResults.CaptureResults()
}

func loadKeyedResult(s *State, m *storedpb.KeyedResult) error { return s.keyedResults.LoadResult(m) }

func defineHistorySection(name protoreflect.Name, getHistory func(*State) *history.History) snapshotSection {
	return defineSection(name,
		func(s *State) iter.Seq[*storedpb.HistoryElement] { return getHistory(s).CaptureElements() },
		func(s *State, element *storedpb.HistoryElement) error { return getHistory(s).LoadElement(element) })
}

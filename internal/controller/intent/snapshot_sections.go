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
	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/machinepb"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// snapshotSections lists the sections in the order in which they are written.
var snapshotSections = slices.Concat(
	[]snapshotSection{defineSection("metadata", captureMetadata, loadMetadata, snapshotSection{phase: phaseFirst})},
	collection.MapSlice(recordKinds, kindDescriptor.newSection),
	[]snapshotSection{
		defineSection("span_intervals", captureSpanIntervals, loadSpanInterval,
			snapshotSection{phase: phaseConcurrent, captureChanges: captureSpanChanges}),
		defineSection("network_versions", captureNetworkVersions, loadNetworkVersion,
			snapshotSection{phase: phaseLast, captureChanges: captureNetworkVersionChanges}),
		defineSection("departures", captureDepartures, loadDeparture,
			snapshotSection{phase: phaseConcurrent, captureChanges: captureDepartureChanges}),
		defineSection("keyed_results", captureKeyedResults, loadKeyedResult,
			snapshotSection{phase: phaseConcurrent, captureChanges: captureKeyedResultChanges, beginLoad: reserveKeyedResults}),
		defineHistorySection("operation_history", Level2, func(s *State) *history.History { return &s.history }),
		defineHistorySection("value_history", Level2, func(s *State) *history.History { return &s.valueHistory }),
		defineSection("machines", captureMachines, loadMachines, snapshotSection{captureChanges: captureMachineChanges}),
		defineSection("version_hashes", captureVersionHashes, loadVersionHashes,
			snapshotSection{phase: phaseConcurrent, captureChanges: captureNewVersionHashes, finishLoad: func(s *State) { s.hashChain.Trim() }}),
		defineSection("sessions", captureSessions, loadSession,
			snapshotSection{phase: phaseConcurrent, captureChanges: captureSessionChanges}),
		defineSection("reserved_ids", captureReservedIDs, loadReservedIDs, snapshotSection{}),
		defineHistorySection("scope_history", Level4, func(s *State) *history.History { return &s.scopeHistory }),
	},
)

var spanSectionNumber = getSectionNumber("span_intervals")

// lastLevel3Section is the highest field of storedpb.Snapshot that feature level 3 has.
const lastLevel3Section = 19

// A snapshotSection stores one part of the state in one field of storedpb.Snapshot.
type snapshotSection struct {
	number protowire.Number
	// capture has exclusive access to its own part of the state, may read the rest, and must be quick. Later writes must not change its sequence.
	// A message of the sequence may be overwritten by the next.
	capture func(*State) iter.Seq[record.Message]
	// load adds the live elements of that sequence, and of the increments, to a state.
	load func(*State, *storedSection) error

	// The remaining fields are optional.

	phase loadPhase
	// captureChanges is like capture, for the changes since its previous call. Without it, each increment compares two results of
	// capture, so its time is in proportion to the section, and the order of the elements must not matter.
	captureChanges func(*State) sectionChanges
	// beginLoad runs before the first element is loaded, and finishLoad after the last.
	beginLoad  func(s *State, elementCount int)
	finishLoad func(*State)
}

func getSectionNumber(name protoreflect.Name) protowire.Number {
	return record.GetFieldNumber(new(storedpb.Snapshot), name)
}

// defineSection completes section, which has the optional fields. load must not retain its message.
func defineSection[M any, P record.MessagePointer[M]](
	name protoreflect.Name, capture func(*State) iter.Seq[P], load func(*State, P) error, section snapshotSection,
) snapshotSection {
	section.number = getSectionNumber(name)
	section.capture = func(s *State) iter.Seq[record.Message] { return eraseMessageType(capture(s)) }
	section.load = func(s *State, stored *storedSection) error {
		decode := record.NewMessageDecoder[M, P]()
		for encoded := range collection.FlattenSequence(slices.Values(stored.blocks), stored.iterateLiveMessages) {
			message, err := decode(encoded)
			if err == nil {
				err = load(s, message)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return section
}

func eraseMessageType[M record.Message](messages iter.Seq[M]) iter.Seq[record.Message] {
	return collection.MapSequence(messages, func(message M) record.Message { return message })
}

// encodeLater returns a sequence of one message, which is built when the snapshot is encoded.
func encodeLater[V, M any](value V, encode func(V) M) iter.Seq[M] {
	return collection.MapSequence(slices.Values([]V{value}), encode)
}

func captureMetadata(s *State) iter.Seq[*storedpb.Metadata] {
	return slices.Values([]*storedpb.Metadata{{
		Version: s.metadata.Version, LastId: s.metadata.LastID, FeatureLevel: uint32(s.metadata.FeatureLevel),
		LastLevel1Version: s.metadata.LastLevel1Version, LastLevel1Id: s.metadata.LastLevel1ID,
		GatewayVersion: s.metadata.GatewayVersion, UnverifiedHostIds: s.metadata.UnverifiedHostIDs, Authority: s.metadata.Authority.encode(),
		ConfirmedAddresses: collection.MapSlice(s.metadata.ConfirmedAddresses, AddressRange.pack),
		NextSweptKeyOwner:  s.keyedResults.NextSweptOwner,
		Level1Tokens: collection.MapSlice(s.metadata.Level1Tokens, func(token level1Token) *storedpb.Level1Token {
			return &storedpb.Level1Token{KeyNamespace: token.keyNamespace, TokenId: token.tokenID}
		}),
		HashCheckpoints: collection.MapSlice(s.hashChain.Checkpoints(), func(checkpoint hashchain.Checkpoint) *storedpb.HashCheckpoint {
			return &storedpb.HashCheckpoint{Version: checkpoint.Version, UnixSeconds: checkpoint.UnixSeconds}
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
		GatewayVersion: m.GatewayVersion, UnverifiedHostIDs: slices.Clone(m.UnverifiedHostIds), Authority: decodeAuthority(m.Authority),
		ConfirmedAddresses: collection.MapSlice(m.ConfirmedAddresses, unpackAddressRange),
		Level1Tokens: collection.MapSlice(m.Level1Tokens, func(token *storedpb.Level1Token) level1Token {
			return level1Token{keyNamespace: token.KeyNamespace, tokenID: token.TokenId}
		}),
		Restores: collection.MapSlice(m.Restores, func(restore *storedpb.Restore) Restore {
			return Restore{BackupVersion: restore.BackupVersion, Version: restore.Version, Released: restore.Released}
		}),
	}
	s.keyedResults.NextSweptOwner = m.NextSweptKeyOwner
	s.hashChain = hashchain.New(m.Version, collection.MapSlice(m.HashCheckpoints, func(checkpoint *storedpb.HashCheckpoint) hashchain.Checkpoint {
		return hashchain.Checkpoint{Version: checkpoint.Version, UnixSeconds: checkpoint.UnixSeconds}
	})...)
	return nil
}

func captureSpanIntervals(s *State) iter.Seq[*storedpb.SpanInterval] {
	return collection.MapSequence(collection.ConcatenateSequences(s.spans.CaptureIntervals()), newIntervalEncoder())
}

func captureSpanChanges(s *State) sectionChanges {
	listChanges := s.spans.TakeChanges()
	return newDeferredChanges(func() sectionChanges {
		removed, added := listChanges()
		return newSectionChanges(removed, added, newIntervalEncoder())
	})
}

// newIntervalEncoder returns a function that overwrites its previous result.
func newIntervalEncoder() func(span.Interval) *storedpb.SpanInterval {
	message := new(storedpb.SpanInterval)
	return func(interval span.Interval) *storedpb.SpanInterval {
		*message = storedpb.SpanInterval{NetworkId: interval.NetworkID, HostId: interval.HostID, JoinedAt: interval.JoinedAt}
		if interval.LeftAt != span.OpenEnd {
			message.LeftAt = interval.LeftAt
		}
		return message
	}
}

func loadSpanInterval(s *State, m *storedpb.SpanInterval) error {
	leftAt := cmp.Or(m.LeftAt, span.OpenEnd)
	s.spans.AddInterval(span.Interval{NetworkID: m.NetworkId, HostID: m.HostId, JoinedAt: m.JoinedAt, LeftAt: leftAt})
	return nil
}

func captureNetworkVersions(s *State) iter.Seq[*storedpb.NetworkVersion] {
	return collection.MapSequence(s.lastChanges.networks.Copy().Scan, newNetworkVersionEncoder())
}

func captureNetworkVersionChanges(s *State) sectionChanges {
	removed, added := s.changes.networkVersions.Take()
	return newSectionChanges(removed, added, newNetworkVersionEncoder())
}

// newNetworkVersionEncoder returns a function that overwrites its previous result.
func newNetworkVersionEncoder() func(networkVersion) *storedpb.NetworkVersion {
	message := new(storedpb.NetworkVersion)
	return func(last networkVersion) *storedpb.NetworkVersion {
		message.TenantId, message.NetworkId, message.Version = last.tenantID, last.networkID, last.version
		return message
	}
}

func loadNetworkVersion(s *State, m *storedpb.NetworkVersion) error {
	s.setNetworkVersion(networkVersion{tenantID: m.TenantId, networkID: m.NetworkId, version: m.Version})
	return nil
}

func captureDepartures(s *State) iter.Seq[*storedpb.Departure] {
	departures := s.lastChanges.departures.Copy()
	return func(yield func(*storedpb.Departure) bool) {
		departures.Scan(func(hostID, version uint64) bool { return yield(encodeDeparture(departure{hostID, version})) })
	}
}

func captureDepartureChanges(s *State) sectionChanges {
	removed, added := s.changes.departures.Take()
	return newSectionChanges(removed, added, encodeDeparture)
}

func encodeDeparture(last departure) *storedpb.Departure {
	return &storedpb.Departure{HostId: last.hostID, Version: last.version}
}

func loadDeparture(s *State, m *storedpb.Departure) error {
	s.lastChanges.departures.Set(m.HostId, m.Version)
	return nil
}

func captureMachines(s *State) iter.Seq[*machinepb.MachineState] {
	return encodeLater(new(s.metadata.Machines), (*machineState).toMessage)
}

// captureMachineChanges encodes nothing while the section, which has an element for each host, stays the same.
func captureMachineChanges(s *State) sectionChanges {
	previous, current := s.changes.machines, new(s.metadata.Machines)
	if s.changes.machines = current; previous == nil || previous.isUnchangedIn(current) {
		return newSectionChanges(nil, nil, (*machineState).toMessage)
	}
	return newSectionChanges([]*machineState{previous}, []*machineState{current}, (*machineState).toMessage)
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

func captureNewVersionHashes(s *State) sectionChanges {
	previousVersion := s.changes.hashedVersion
	s.changes.hashedVersion = s.Version()
	return newSectionAdditions(encodeLater(s.hashChain, func(chain HashChain) *storedpb.VersionHashes {
		return &storedpb.VersionHashes{Hashes: chain.EncodeAfter(previousVersion)}
	}))
}

func loadVersionHashes(s *State, m *storedpb.VersionHashes) error {
	return s.hashChain.LoadHashes(m.Hashes)
}

func captureSessions(s *State) iter.Seq[*storedpb.Session] { return s.sessions.CaptureSessions() }

func captureSessionChanges(s *State) sectionChanges {
	removed, added := s.sessions.TakeChanges()
	return newPointerChanges(removed, added, (*idempotency.Session).Encode)
}

func loadSession(s *State, m *storedpb.Session) error { return s.sessions.LoadSession(m) }

func captureKeyedResults(s *State) iter.Seq[*storedpb.KeyedResult] {
	return s.keyedResults.CaptureResults()
}

func captureKeyedResultChanges(s *State) sectionChanges {
	removed, added := s.keyedResults.TakeChanges()
	message := new(storedpb.KeyedResult)
	return newSectionChanges(removed, added, func(result idempotency.OwnedResult) *storedpb.KeyedResult { return result.Encode(message) })
}

func reserveKeyedResults(s *State, keyCount int) { s.keyedResults.ReserveKeys(keyCount) }

func loadKeyedResult(s *State, m *storedpb.KeyedResult) error { return s.keyedResults.LoadResult(m) }

func defineHistorySection(name protoreflect.Name, level int, getHistory func(*State) *history.History) snapshotSection {
	return defineSection(name,
		func(s *State) iter.Seq[*storedpb.HistoryElement] {
			if !s.HasLevel(level) {
				return slices.Values([]*storedpb.HistoryElement{})
			}
			return getHistory(s).CaptureElements()
		},
		func(s *State, element *storedpb.HistoryElement) error { return getHistory(s).LoadElement(element) },
		snapshotSection{
			phase:          phaseConcurrent,
			captureChanges: func(s *State) sectionChanges { return newSectionAdditions(getHistory(s).CaptureChanges()) },
			finishLoad:     func(s *State) { getHistory(s).FinishLoad() },
		})
}

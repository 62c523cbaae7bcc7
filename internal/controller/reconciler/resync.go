package reconciler

import (
	"fmt"

	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// sendDifference sends the resync. logs end with target.Segments.
func (s *session) sendDifference(hello *protocol.Hello, target Target, logs []*updatelog.Log) error {
	updates, entryCount, differing := compareDigests(protocol.IndexDigests(hello.Segments), logs)
	differences, err := s.compareEntries(differing)
	if err != nil {
		return err
	}
	for _, update := range differences {
		updates, entryCount = append(updates, update.Encoded), entryCount+update.EntryCount
	}
	var digest flowtable.Digest
	for _, segment := range target.Segments {
		digest = digest.Add(segment.Digest())
	}
	outgoing := &outgoingDelta{delta: protocol.Delta{
		BaseVersion: hello.Version, Version: target.Version, CommitProof: target.CommitProof,
		DigestHigh: digest.High, DigestLow: digest.Low, UsesGrants: true,
	}}
	metrics := s.reconciler.metrics
	metrics.resyncs.Inc()
	metrics.resyncSentBytes.Add(float64(outgoing.delta.SizeVT() + sumSizes(updates)))
	metrics.resyncReceivedBytes.Add(float64(hello.SizeVT()))
	metrics.resyncEntries.Add(float64(entryCount))
	s.shard.mutex.Lock()
	s.isAwaitingAcknowledgment = true
	s.shard.mutex.Unlock()
	s.sendUpdates(outgoing, updates)
	return nil
}

// compareDigests returns the updates that add and remove whole segments, and those that a log has from an installed digest on.
// differing has the other segments that are installed with another digest. It consumes installed.
func compareDigests(installed map[uint64]flowtable.Digest, logs []*updatelog.Log) (
	updates [][]byte, entryCount int, differing []*flowtable.EntrySet,
) {
	for _, log := range logs {
		networkID := log.Segment().NetworkID()
		if digest, isInstalled := installed[networkID]; !isInstalled {
			updates, entryCount = append(updates, log.ListAddition()...), entryCount+log.Segment().Len()
		} else if logged, isFound := log.ListUpdatesFrom(digest); isFound {
			updates, entryCount = append(updates, logged), entryCount+flowtable.CountEntries(logged)
		} else {
			differing = append(differing, log.Segment())
		}
		delete(installed, networkID)
	}
	for networkID, digest := range installed {
		updates = append(updates, flowtable.EncodeRemoval(flowtable.SegmentDigest{NetworkID: networkID, Digest: digest}).Encoded)
	}
	return updates, entryCount, differing
}

// compareEntries asks the switch for its entry hashes of segments and returns the differences.
func (s *session) compareEntries(segments []*flowtable.EntrySet) ([]flowtable.Update, error) {
	if len(segments) == 0 {
		return nil, nil
	}
	request := new(protocol.EntryHashRequest)
	for _, segment := range segments {
		request.NetworkIds = append(request.NetworkIds, segment.NetworkID())
	}
	s.send(&protocol.ReplicaMessage{EntryHashRequest: request})
	message, err := s.receiveEntryHashes()
	if err != nil {
		return nil, err
	}
	hashes := message.EntryHashes.GetSegments()
	if len(hashes) != len(segments) {
		return nil, fmt.Errorf("received entry hashes of %d segments, expected %d", len(hashes), len(segments))
	}
	s.reconciler.metrics.resyncSentBytes.Add(float64(request.SizeVT()))
	s.reconciler.metrics.resyncReceivedBytes.Add(float64(message.SizeVT()))
	updates := make([]flowtable.Update, len(segments))
	for i, segment := range segments {
		if updates[i], err = segment.EncodeDifference(hashes[i]); err != nil {
			return nil, err
		}
	}
	return updates, nil
}

func (s *session) receiveEntryHashes() (*protocol.SwitchMessage, error) {
	for {
		message, err := s.receiveMessage()
		if err != nil || message.EntryHashes != nil {
			return message, err
		}
		if err := s.handleMessage(message); err != nil {
			return nil, err
		}
	}
}

package reconciler

import (
	"fmt"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

func sumDigests(segments []*flowtable.EntrySet) (sum flowtable.Digest) {
	for _, segment := range segments {
		sum = sum.Add(segment.Digest())
	}
	return sum
}

func (s *session) sendDifference(hello *protocol.Hello, target Target) error {
	updates, differing := compareDigests(protocol.IndexDigests(hello.Segments), target.Segments)
	differences, err := s.compareEntries(differing)
	if err != nil {
		return err
	}
	r := s.reconciler
	digest := sumDigests(target.Segments)
	outgoing := &outgoingDelta{delta: protocol.Delta{
		BaseVersion: hello.Version, Version: target.Version, CommitProof: target.CommitProof,
		DigestHigh: digest.High, DigestLow: digest.Low, UsesGrants: true,
	}}
	for _, update := range append(updates, differences...) {
		outgoing.updates = append(outgoing.updates, update.Encoded)
		outgoing.size += len(update.Encoded)
		r.metrics.resyncEntries.Add(float64(update.EntryCount))
	}
	r.metrics.resyncs.Inc()
	r.metrics.resyncSentBytes.Add(float64(outgoing.delta.SizeVT() + outgoing.size))
	r.metrics.resyncReceivedBytes.Add(float64(hello.SizeVT()))
	r.mutex.Lock()
	s.isAwaitingAcknowledgment, s.isTransferring = true, s.needsChunks(outgoing.size)
	r.mutex.Unlock()
	s.sendUpdates(outgoing)
	return nil
}

// compareDigests returns the updates that add and remove whole segments, and the target segments
// that are installed with another digest. It consumes installed.
func compareDigests(installed map[uint64]flowtable.Digest, target []*flowtable.EntrySet) (
	updates []flowtable.Update, differing []*flowtable.EntrySet,
) {
	var additions []flowtable.Update
	for _, segment := range target {
		if digest, isInstalled := installed[segment.NetworkID()]; !isInstalled {
			additions = append(additions, segment.EncodeAddition())
		} else if digest != segment.Digest() {
			differing = append(differing, segment)
		}
		delete(installed, segment.NetworkID())
	}
	for networkID, digest := range installed {
		updates = append(updates, flowtable.EncodeRemoval(flowtable.SegmentDigest{NetworkID: networkID, Digest: digest}))
	}
	return append(updates, additions...), differing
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

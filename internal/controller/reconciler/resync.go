package reconciler

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

var (
	errNotRegistered = errors.New("host is not registered")
	errReplaced      = errors.New("the host opened another stream to this replica")
	errAhead         = errors.New("the switch is ahead of this replica")
)

// synchronize admits the switch and sends it the difference between its table and its target.
func (s *session) synchronize(hello *protocol.Hello) error {
	r := s.reconciler
	r.mutex.Lock()
	r.sessions[s] = struct{}{}
	r.mutex.Unlock()
	if hello.DigestMismatch {
		r.metrics.digestMismatches.Inc()
	}
	incompatibility := errors.Join(r.config.Source.ObserveWitness(hello.Witness), hello.CheckFormats())
	target, err := s.attachToTarget(hello.Version)
	if err != nil {
		return err
	}
	if incompatibility == nil && hello.Version > target.Version {
		incompatibility = fmt.Errorf("it has version=%d, but the cluster's latest is %d", hello.Version, target.Version)
	}
	if incompatibility != nil {
		return fmt.Errorf("%w: %w", errIncompatible, incompatibility)
	}
	if !target.IsHeld {
		if err := s.sendDifference(hello, target); err != nil {
			return err
		}
	}
	s.send(&protocol.ReplicaMessage{ReplicaList: r.getReplicaList()})
	return nil
}

// attachToTarget makes s its host's session. It first confirms with a quorum that this replica is
// current if stale state could refuse the switch wrongly, or give it a table older than one that it
// has lost.
func (s *session) attachToTarget(installedVersion uint64) (target Target, err error) {
	source := s.reconciler.config.Source
	attach := func(minVersion uint64) error {
		return source.ReadTarget(s.host.ID, func(current Target) error {
			if target = current; target.Version < minVersion {
				return errAhead
			}
			return s.reconciler.attachSession(s, target)
		})
	}
	hasLatestTable := installedVersion != 0 && installedVersion >= s.reconciler.config.Tracker.GetAppliedVersion(s.host.ID)
	if hasLatestTable && attach(installedVersion) == nil {
		return target, nil
	}
	if err = source.WaitCurrent(s.ctx); err == nil {
		err = attach(0)
	}
	return target, err
}

func (r *Reconciler) attachSession(s *session, target Target) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := errors.Join(context.Cause(s.ctx), s.checkRegistration(target.TunnelAddress)); err != nil {
		return err
	}
	if previous := r.attached[s.host.ID]; previous != nil {
		r.closeSession(previous, errReplaced)
	}
	r.attached[s.host.ID] = s
	r.metrics.switches.Set(float64(len(r.attached)))
	r.version, r.witness = target.Version, target.Witness
	s.sentVersion, s.sentTime, s.targetDigest = target.Version, time.Now(), sumDigests(target.Segments)
	s.isInFlight, s.isHeld = true, target.IsHeld
	if s.isHeld {
		r.setState(s, enforcement.StreamState_RESTORE_HOLD, "")
	}
	return nil
}

func (s *session) checkRegistration(registered netip.AddrPort) error {
	switch {
	case !registered.IsValid():
		return fmt.Errorf("%w: name=%q id=%d", errNotRegistered, s.host.Name, s.host.ID)
	case registered != s.tunnelAddress:
		return fmt.Errorf("%w with tunnel address %s: name=%q, expected %s", errNotRegistered, s.tunnelAddress, s.host.Name, registered)
	default:
		return nil
	}
}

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
	delta := &protocol.Delta{
		BaseVersion: hello.Version, Version: target.Version, Witness: target.Witness,
		DigestHigh: digest.High, DigestLow: digest.Low,
	}
	for _, update := range append(updates, differences...) {
		delta.Updates = append(delta.Updates, update.Encoded...)
		r.metrics.resyncEntries.Add(float64(update.EntryCount))
	}
	r.metrics.resyncs.Inc()
	r.metrics.resyncSentBytes.Add(float64(delta.SizeVT()))
	r.metrics.resyncReceivedBytes.Add(float64(hello.SizeVT()))
	r.mutex.Lock()
	s.isAwaitingAcknowledgment = true
	r.mutex.Unlock()
	s.send(&protocol.ReplicaMessage{Delta: delta})
	return nil
}

// compareDigests returns the updates that add and remove whole segments, and the target segments
// that are installed with another digest. It consumes installed.
func compareDigests(installed map[uint64]flowtable.Digest, target []*flowtable.EntrySet) (updates []flowtable.Update, differing []*flowtable.EntrySet) {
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
	message, err := s.receiveMessage()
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

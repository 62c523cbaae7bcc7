package reconciler

import (
	"errors"
	"fmt"
	"time"

	"norvale.example/fabric/internal/controller/intent"
)

// This file keeps two invariants: an acknowledgment counts only once its installation is recorded, and an unrecorded installation
// gets no table that has reached the version of another one's record. After a repeated enrollment every installation needs
// a new record, whose version exceeds each table sent so far. So deltas need not await that commit.

const installationRetryDelay = 200 * time.Millisecond

type installationState struct {
	// unrecordedEnrollmentVersion is that of the enrollment after which the session gets deltas without a record, or 0.
	unrecordedEnrollmentVersion uint64
	// installationVersion is that of a record that was committed after the admission, or 0.
	installationVersion uint64
}

// isRecordedAt reports whether the record of the installation covers its table of version.
func (i *installationState) isRecordedAt(version uint64) bool {
	return i.unrecordedEnrollmentVersion == 0 && version >= i.installationVersion
}

// isNewInstallation reports whether s would acknowledge for a host whose table another machine may have. An equal id
// proves nothing after an enrollment, because a block-level clone has it too.
func (s *session) isNewInstallation(target Target) bool {
	canAcknowledge := !target.IsHeld && !s.isCopy && !s.isDiverged && int(s.featureLevel) >= target.FeatureLevel
	hasPredecessor := target.HasEnrolledAgain || target.Installation.Version != 0 && target.Installation.ID != s.installationID
	return target.FeatureLevel >= intent.Level3 && canAcknowledge && hasPredecessor
}

// prepareInstallation lets attachSession admit a new installation. s is not attached, so no other goroutine reads its installationState.
func (s *session) prepareInstallation(target Target) error {
	if !target.HasEnrolledAgain || target.HasChangedAddress {
		return s.commitInstallation()
	}
	s.unrecordedEnrollmentVersion = target.EnrolledVersion
	return nil
}

func (s *session) commitInstallation() error {
	source := s.reconciler.config.Source
	if err := source.WaitCurrent(s.ctx); err != nil { // Without a quorum a proposal fails, and that would end the stream.
		return err
	}
	return source.CommitInstallation(s.ctx, s.host, s.installationID)
}

// recordInstallation commits the installation of an attached session. It retries until the session ends.
func (s *session) recordInstallation() {
	config := s.reconciler.config
	for {
		commitErr := s.commitInstallation()
		err := config.Source.ReadTarget(s.host.ID, s.confirmInstallation)
		if err == nil {
			return
		}
		config.Logger.Debug("recording an installation failed", "host", s.host.Name, "error", errors.Join(commitErr, err))
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(installationRetryDelay):
		}
	}
}

// confirmInstallation requests the first delta whose acknowledgment counts, if target has the record of s.
func (s *session) confirmInstallation(target Target) error {
	if s.isNewInstallation(target) {
		return errNewInstallation
	}
	r, now := s.reconciler, time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.attached[s.host.ID] == s {
		s.installationState = installationState{installationVersion: target.Installation.Version}
		r.scheduler.requestDelta(s, classWide, now)
		r.scheduler.wakeSender(now)
	}
	return nil
}

// CheckInstallation closes a host's stream if it awaits its record and another installation has got one. It precedes the
// Publish of recorded.Version.
func (r *Reconciler) CheckInstallation(hostID uint64, recorded intent.Installation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := r.attached[hostID]
	if s != nil && s.unrecordedEnrollmentVersion != 0 && recorded.Version >= s.unrecordedEnrollmentVersion && recorded.ID != s.installationID {
		r.closeSession(s, fmt.Errorf("%w: another installation was recorded at version=%d", errResyncRequired, recorded.Version))
	}
}

package agent

import "time"

const (
	// maxTransferHedgeDelay bounds the doubling of transferHedgeDelay, which follows each discarded transfer.
	maxTransferHedgeDelay = 4 * time.Second
	// progressResolution exceeds the error of the kernel's timestamps.
	progressResolution = 20 * time.Millisecond
)

func getLaterTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// pollTransfer reports whether the stream is within a message, a chunked delta or an upload. If so, it updates progressTime.
func (s *stream) pollTransfer() (isTransferring bool) {
	if !s.isConnected {
		return false
	}
	receiveTime, acknowledgmentTime := s.connection.GetProgressTimes()
	if !s.isUploading && !s.assembler.hasChunks() && receiveTime.Sub(s.answerTime) <= progressResolution {
		return false
	}
	s.progressTime = getLaterTime(s.progressTime, receiveTime)
	if s.isUploading {
		s.progressTime = getLaterTime(s.progressTime, acknowledgmentTime)
	}
	s.deadline = s.progressTime.Add(silenceTimeout)
	return true
}

// pollTransfers returns when the last transfer from a current replica counts as stalled. Until then, another stream would
// only compete for the same link.
func (s *replicaSet) pollTransfers() (stallTime time.Time) {
	for _, known := range s.replicas {
		if current := known.stream; current != nil && current.pollTransfer() && !current.isStale {
			stallTime = getLaterTime(stallTime, current.progressTime.Add(max(s.extendedHedgeDelay, transferHedgeDelay)))
		}
	}
	return stallTime
}

// closeReplacedStream gives the next transfer more time if it discards one, because the link may only be lossy.
func (s *replicaSet) closeReplacedStream(replaced *stream) {
	if replaced.hasMessage && !replaced.isStale && replaced.pollTransfer() {
		s.extendedHedgeDelay = min(2*max(s.extendedHedgeDelay, transferHedgeDelay), maxTransferHedgeDelay)
	}
	if replaced.isConnected && !replaced.isWaiting && !replaced.isSynchronized {
		s.duplicateTime = time.Now()
	}
	s.closeStream(replaced, errReplaced)
}

package reconciler

import (
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/wire/protocol"
)

func classifyDisk(writeMilliseconds uint32) enforcement.DiskState {
	switch duration := time.Duration(writeMilliseconds) * time.Millisecond; {
	case duration >= protocol.StalledWriteDuration:
		return enforcement.DiskState_STALLED_DISK
	case duration >= protocol.SlowWriteDuration:
		return enforcement.DiskState_SLOW_DISK
	default:
		return enforcement.DiskState_HEALTHY_DISK
	}
}

// handlePendingWrite records that the delta in flight waits for the switch's disk.
func (r *Reconciler) handlePendingWrite(s *session, write *protocol.PendingWrite) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.attached[s.host.ID] == s && s.isAwaitingAcknowledgment {
		s.pendingWriteTime = time.Now()
		status := s.streamStatus
		status.diskState = max(status.diskState, classifyDisk(write.ElapsedMilliseconds))
		r.setStatus(s, status)
	}
}

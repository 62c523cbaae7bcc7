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
func (d *shard) handlePendingWrite(s *session, write *protocol.PendingWrite) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.attached[s.host.ID] == s && s.isAwaitingAcknowledgment {
		s.pendingWriteTime = time.Now()
		status := s.streamStatus
		status.diskState = max(status.diskState, classifyDisk(write.ElapsedMilliseconds))
		d.setStatus(s, status)
	}
}

package health

import "time"

const (
	// SuspicionTicks of silence make a leader suspect, or twice the longest recent stall.
	SuspicionTicks = 5
	// The longest recent stall counts one tick less after every stallDecayTicks.
	stallDecayTicks = int(time.Second / TickInterval)
	// A delay of minPauseDuration or more is a pause of the process or its machine, and no sign of a lack of CPU.
	minPauseDuration = time.Second
)

type silence struct {
	// silentTicks counts the ticks since the leader's last message.
	silentTicks int
	// stallTicks is the longest recent silence that the leader survived, or delay between two ticks of this process.
	stallTicks, ticksSinceDecay int
	tickTime                    time.Time
}

// RecordContact notes a message of the leader that Observation.ContactTime does not cover.
func (s *silence) RecordContact() {
	s.recordStall(s.silentTicks)
	s.silentTicks = 0
}

// RecordElection keeps the former leader's silence from counting as a stall of the new one.
func (s *silence) RecordElection() { s.silentTicks = 0 }

// GetSuspicionTicks returns the current timeout for silence.
func (s *silence) GetSuspicionTicks() int { return max(SuspicionTicks, 2*s.stallTicks) }

func (s *silence) recordStall(tickCount int) {
	if tickCount >= s.stallTicks {
		// At this limit, Raft's own timeout always expires first.
		s.stallTicks, s.ticksSinceDecay = min(tickCount, ElectionTicks), 0
	}
}

func (s *silence) recordTick(o *Observation) (isSuspect bool) {
	if !o.HasLeader {
		s.silentTicks = 0
	}
	if o.ContactTime.After(s.tickTime) {
		s.RecordContact()
	}
	if delay := o.Time.Sub(s.tickTime); delay < minPauseDuration {
		s.recordStall(int(delay.Round(TickInterval)/TickInterval) + 1)
	}
	s.tickTime = o.Time
	if s.ticksSinceDecay++; s.ticksSinceDecay > stallDecayTicks {
		s.stallTicks, s.ticksSinceDecay = s.stallTicks-1, 0
	}
	s.silentTicks++
	return s.silentTicks >= s.GetSuspicionTicks()
}

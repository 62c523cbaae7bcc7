package flowlog

import (
	"context"
	"time"

	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// maxChunkSize bounds the flows that the writer visits while the workers wait for the lock.
	maxChunkSize = 256
	// minWarningInterval keeps a lasting loss from flooding the switch's own log.
	minWarningInterval = time.Minute
)

// A line is one record before its encoding. Without a flow, it reports lost packets.
type line struct {
	flow
	isLoss bool
}

// Run writes records until ctx ends, and then the remaining ones. It blocks for as long as the output does.
func (l *Log) Run(ctx context.Context, getTable func() *flowtable.Table) {
	defer l.output.close()
	var warnedCount uint64
	var warningTime time.Time
	for isEmpty, isLast := true, false; !isLast; {
		if isEmpty {
			select {
			case <-ctx.Done():
			case <-l.added:
			}
		}
		select {
		case <-ctx.Done():
			isLast = true
		case <-time.After(flushInterval):
		}
		var err error
		isEmpty, err = l.writeDueRecords(getTable(), isLast)
		if lostCount := l.GetStatistics().LostPacketCount; lostCount > warnedCount && time.Since(warningTime) >= minWarningInterval {
			l.logger.Warn("the flow log has lost records", "packet_count", lostCount-warnedCount, "write_error", err)
			warnedCount, warningTime = lostCount, time.Now()
		}
	}
}

// writeDueRecords writes the records that are due, or with isLast all of them.
func (l *Log) writeDueRecords(table *flowtable.Table, isLast bool) (isEmpty bool, lastErr error) {
	dueTime := time.Now()
	if isLast {
		dueTime = dueTime.Add(aggregationInterval)
	}
	var lines []line
	for hasMore := true; hasMore; {
		lines, hasMore = l.takeFlows(lines[:0], dueTime)
		if !hasMore {
			lines, isEmpty = l.takeLosses(lines, table)
		}
		writtenCount, err := l.output.writeLines(lines, table.HostID())
		if l.recordResult(lines, writtenCount); err != nil {
			lastErr = err
		}
	}
	return isEmpty, lastErr
}

// takeFlows appends the first records of new flows, and then the last ones of those that expire by dueTime.
func (l *Log) takeFlows(lines []line, dueTime time.Time) (_ []line, hasMore bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for range maxChunkSize {
		var current *flow
		switch {
		case l.announcedCount < len(l.queue) && !l.queue[l.announcedCount].startTime.After(dueTime):
			current = l.queue[l.announcedCount]
			l.announcedCount++
		case l.announcedCount > 0 && !l.queue[0].expiryTime.After(dueTime):
			current = l.removeOldestFlow()
		default:
			return lines, false
		}
		if current.PacketCount > 0 {
			lines = append(lines, line{flow: *current})
			current.PacketCount, current.ByteCount = 0, 0
		}
	}
	return lines, true
}

func (l *Log) removeOldestFlow() *flow {
	oldest := l.queue[0]
	l.queue[0], l.queue, l.announcedCount = nil, l.queue[1:], l.announcedCount-1
	delete(l.flows, oldest.Key)
	port := l.ports[oldest.PortID]
	if port.flowCount--; port.flowCount == 0 {
		l.activePortCount--
	}
	return oldest
}

// takeLosses appends one line for each port with unreported losses. It also forgets the idle ports that table lacks.
func (l *Log) takeLosses(lines []line, table *flowtable.Table) (_ []line, isEmpty bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	for portID, port := range l.ports {
		if port.unreportedCount > 0 {
			lines = append(lines, line{flow{Event: Event{Key: Key{PortID: portID}, PacketCount: port.unreportedCount}, endTime: now}, true})
			port.unreportedCount = 0
		} else if port.flowCount == 0 {
			if _, isLocal := table.GetLocalEndpoint(portID); !isLocal {
				delete(l.ports, portID)
			}
		}
	}
	return lines, len(l.queue) == 0
}

// recordResult counts the lines from writtenCount on as lost. A later record reports them.
func (l *Log) recordResult(lines []line, writtenCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range lines {
		switch current, isWritten := &lines[index], index < writtenCount; {
		case current.isLoss && !isWritten:
			l.getPort(current.PortID).unreportedCount += current.PacketCount
		case current.isLoss:
		case isWritten:
			l.statistics.RecordCount++
			l.statistics.LoggedPacketCount += current.PacketCount
		default:
			l.countLost(current.PortID, current.PacketCount)
		}
	}
}

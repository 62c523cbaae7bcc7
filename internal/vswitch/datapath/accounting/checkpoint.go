package accounting

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"

	"github.com/zeebo/xxh3"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// CheckpointInterval bounds the traffic whose usage a power loss costs.
	CheckpointInterval = 30 * time.Second
	// A checkpoint is a protocol.UsageReport after its checksum, whose seed is the cluster id.
	checksumSize = 8
)

// recoverRecords continues only those of the live file. The controller may have a later value than a checkpoint.
func (l *Ledger) recoverRecords() {
	var err error
	if l.config.LivePath != "" {
		if l.live, l.records, err = openLiveFile(&l.config); err != nil {
			logLiveFileError(l.config.Logger, err)
		}
	}
	l.continuable = make(map[uint64]*usageRecord)
	isLive := make(map[uint64]bool)
	for _, record := range l.records {
		l.continuable[record.portID], isLive[record.counterID] = record, true
	}
	l.needsCheckpoint = len(l.records) > 0
	if l.config.CheckpointPath == "" {
		return
	}
	checkpoint, err := l.readCheckpoint()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.config.Logger.Error("discarded the usage checkpoint", "error", err)
	}
	for _, stored := range checkpoint.GetRecords() {
		if !isLive[stored.CounterId] {
			l.records = append(l.records, &usageRecord{slotIndex: noSlot, usageValues: usageValues{
				tenantID: stored.TenantId, portID: stored.PortId, counterID: stored.CounterId,
				bytes: [...]uint64{internalSent: stored.InternalSentBytes, outsideSent: stored.OutsideSentBytes, outsideReceived: stored.OutsideReceivedBytes},
			}})
		}
	}
}

func (l *Ledger) readCheckpoint() (*protocol.UsageReport, error) {
	content, err := os.ReadFile(l.config.CheckpointPath)
	if err != nil {
		return nil, err
	}
	if len(content) < checksumSize || binary.BigEndian.Uint64(content) != xxh3.HashSeed(content[checksumSize:], l.config.ClusterID) {
		return nil, fmt.Errorf("%s is damaged, or belongs to another cluster", l.config.CheckpointPath)
	}
	checkpoint := new(protocol.UsageReport)
	return checkpoint, checkpoint.UnmarshalVT(content[checksumSize:])
}

// WriteCheckpoint does nothing if no record has changed. Calls must not overlap.
func (l *Ledger) WriteCheckpoint() error {
	var checkpoint protocol.UsageReport
	l.mutex.Lock()
	if !l.needsCheckpoint || l.config.CheckpointPath == "" {
		l.mutex.Unlock()
		return nil
	}
	for _, record := range l.records {
		checkpoint.Records = append(checkpoint.Records, record.toMessage())
	}
	l.needsCheckpoint = false
	l.mutex.Unlock()
	encoded, err := checkpoint.MarshalVT()
	if err == nil {
		content := append(binary.BigEndian.AppendUint64(nil, xxh3.HashSeed(encoded, l.config.ClusterID)), encoded...)
		err = durable.WriteFile(l.config.CheckpointPath, content, 0o600)
	}
	if err != nil {
		l.mutex.Lock()
		l.needsCheckpoint = true
		l.mutex.Unlock()
	}
	return err
}

// Run writes checkpoints and forgets deleted rules. It writes a last checkpoint when ctx ends, which must follow the last commit.
func (l *Ledger) Run(ctx context.Context, getTable func() *flowtable.Table) {
	var lastErr error
	// The random phase spreads the writes of switches that share a disk.
	for timer := time.NewTimer(rand.N(CheckpointInterval)); ; timer.Reset(CheckpointInterval) {
		select {
		case <-ctx.Done():
		case <-timer.C:
			l.removeDeletedRules(getTable)
		}
		isLast, err := ctx.Err() != nil, l.WriteCheckpoint()
		if err != nil && lastErr == nil {
			l.config.Logger.Error("cannot write the usage checkpoint", "error", err)
		}
		if lastErr = err; isLast {
			return
		}
	}
}

// Close unmaps the live file.
func (l *Ledger) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.live.close()
}

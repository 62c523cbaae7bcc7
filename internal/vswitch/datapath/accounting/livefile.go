package accounting

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime/debug"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"norvale.example/fabric/internal/platform/linux"
)

const (
	// slotCount bounds the records that survive the process by the live file. The file is sparse.
	slotCount = 1 << 14
	noSlot    = -1
	// bootIDPath identifies the page cache. After a reboot, a live file on a disk may have older values than were reported.
	bootIDPath = "/proc/sys/kernel/random/boot_id"
)

// A slot is one cache line of the live file.
type slot struct {
	// check is 0 in a free slot. It covers only the ids, so that a process that is killed between two stores leaves a valid slot.
	check uint64
	usageValues
	_ uint64
}

// A liveFile is a mapped file with a copy of each record. A nil liveFile stores nothing.
type liveFile struct {
	path string
	// slots is nil after a fault.
	slots       []slot
	usedCount   int
	freeIndexes []int
	seed        uint64
	logger      *slog.Logger
}

// openLiveFile also returns the records that the file has for this cluster and boot.
func openLiveFile(config *Config) (_ *liveFile, records []*usageRecord, _ error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, nil, err
	}
	file, err := os.OpenFile(config.LivePath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	const size = slotCount * int64(unsafe.Sizeof(slot{}))
	// A read through the mapping would allocate each page of the sparse file.
	stored := linux.AllocateOffHeap[slot](slotCount)
	defer linux.FreeOffHeap(stored)
	_, err = file.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(&stored[0])), size), 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, err
	}
	if err := file.Truncate(size); err != nil {
		return nil, nil, err
	}
	f := &liveFile{path: config.LivePath, seed: xxh3.HashSeed(bootID, config.ClusterID), logger: config.Logger}
	if f.slots, err = linux.MapFile[slot](file, slotCount); err != nil {
		return nil, nil, err
	}
	for index := range stored {
		if current := &stored[index]; current.check != 0 && current.check == f.computeCheck(&current.usageValues) {
			records = append(records, &usageRecord{usageValues: current.usageValues, slotIndex: index})
			for ; f.usedCount < index; f.usedCount++ {
				f.freeIndexes = append(f.freeIndexes, f.usedCount)
			}
			f.usedCount++
		}
	}
	f.accessSlots(func() { f.clearForeignSlots(stored) })
	return f, records, nil
}

// clearForeignSlots establishes that a free slot has no check.
func (f *liveFile) clearForeignSlots(stored []slot) {
	for index := range stored {
		if current := &stored[index]; current.check != 0 && current.check != f.computeCheck(&current.usageValues) {
			f.slots[index].check = 0
		}
	}
}

func (f *liveFile) computeCheck(values *usageValues) uint64 {
	var ids [24]byte
	for index, id := range [...]uint64{values.tenantID, values.portID, values.counterID} {
		binary.LittleEndian.PutUint64(ids[8*index:], id)
	}
	return xxh3.HashSeed(ids[:], f.seed) | 1
}

func (f *liveFile) allocateSlot() (index int) {
	switch {
	case f == nil:
		return noSlot
	case len(f.freeIndexes) > 0:
		last := len(f.freeIndexes) - 1
		index, f.freeIndexes = f.freeIndexes[last], f.freeIndexes[:last]
		return index
	case f.usedCount < slotCount:
		f.usedCount++
		return f.usedCount - 1
	default:
		return noSlot
	}
}

func (f *liveFile) freeSlot(index int) {
	if index != noSlot {
		f.accessSlots(func() { f.slots[index].check = 0 })
		f.freeIndexes = append(f.freeIndexes, index)
	}
}

func (f *liveFile) storeRecords(records []*usageRecord) {
	f.accessSlots(func() {
		for _, record := range records {
			if record.slotIndex == noSlot {
				continue
			}
			if current := &f.slots[record.slotIndex]; current.check != 0 {
				current.bytes = record.bytes
			} else {
				current.usageValues = record.usageValues
				atomic.StoreUint64(&current.check, f.computeCheck(&record.usageValues)) // It must be the last store.
			}
		}
	})
}

// accessSlots gives up the file if access raises SIGBUS, as it does if the file was truncated or its file system is full.
func (f *liveFile) accessSlots(access func()) {
	if f == nil || f.slots == nil {
		return
	}
	wasEnabled := debug.SetPanicOnFault(true)
	defer func() {
		debug.SetPanicOnFault(wasEnabled)
		if fault := recover(); fault != nil {
			f.close()
			// The next process must not continue records whose values in the file are outdated.
			logLiveFileError(f.logger, errors.Join(fmt.Errorf("access %q: %v", f.path, fault), os.Remove(f.path)))
		}
	}()
	access()
}

func logLiveFileError(logger *slog.Logger, err error) {
	logger.Error("a crash of the switch will lose the usage since its last checkpoint", "error", err)
}

func (f *liveFile) close() {
	if f != nil && f.slots != nil {
		linux.FreeOffHeap(f.slots)
		f.slots = nil
	}
}

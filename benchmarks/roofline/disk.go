package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	sectorSize   = 512
	fileSize     = 64 * sectorSize
	diskDuration = 1500 * time.Millisecond
)

// A sectorWriter durably overwrites one allocated sector at a time.
type sectorWriter struct {
	file   *os.File
	sector []byte // Page-aligned, as O_DIRECT requires.
	offset int64
}

func newSectorWriter(directory string, isDirect bool) (*sectorWriter, error) {
	created, err := os.CreateTemp(directory, "")
	if err != nil {
		return nil, err
	}
	_, err = created.Write(make([]byte, fileSize))
	if err := errors.Join(err, created.Sync(), created.Close()); err != nil {
		return nil, err
	}
	w, flags := new(sectorWriter), os.O_WRONLY
	if isDirect {
		flags |= unix.O_DIRECT
	}
	if w.file, err = os.OpenFile(created.Name(), flags, 0); err != nil {
		return nil, err
	}
	w.sector, err = unix.Mmap(-1, 0, sectorSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	return w, err
}

func (w *sectorWriter) writeSector() error {
	w.sector[0]++
	w.offset = (w.offset + sectorSize) % fileSize
	if _, err := w.file.WriteAt(w.sector, w.offset); err != nil {
		return err
	}
	return unix.Fdatasync(int(w.file.Fd()))
}

// measureDisk runs writerCount closed loops, each on a file of its own.
func measureDisk(directory string, isDirect bool, writerCount int) (err error) {
	writers := make([]*sectorWriter, writerCount)
	for index := range writers {
		if writers[index], err = newSectorWriter(directory, isDirect); err != nil {
			return err
		}
		defer writers[index].file.Close()
	}
	latencies := make([][]time.Duration, writerCount)
	deadline, initialCPUTime := time.Now().Add(diskDuration), getCPUTime()
	var group errgroup.Group
	for index, writer := range writers {
		group.Go(func() error {
			for start := time.Now(); start.Before(deadline); start = time.Now() {
				if err := writer.writeSector(); err != nil {
					return err
				}
				latencies[index] = append(latencies[index], time.Since(start))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	all := slices.Concat(latencies...)
	fmt.Printf("fdatasync direct=%t writers=%d per_second=%.0f %s cpu_us=%d\n", isDirect, writerCount,
		float64(len(all))/diskDuration.Seconds(), formatPercentiles(all), (getCPUTime()-initialCPUTime).Microseconds()/int64(len(all)))
	return nil
}

func getCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

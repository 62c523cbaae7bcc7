// Command logcorruption damages synced records in each log library and counts the outcomes of recovery.
package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"

	pebblelog "norvale.example/fabric/internal/consensus/pebblelog"
	"norvale.example/fabric/internal/consensus/recordlog"
	"norvale.example/fabric/internal/durable"
)

const recordCount, trialCount = 300, 400

type appender interface {
	Append([]byte) error
	Close() error
}

func main() {
	wal.SegmentSizeBytes = 256 << 10
	root := getValue(os.MkdirTemp("", "corrupt"))
	defer os.RemoveAll(root)
	directory := getValue(durable.LockDirectory(root))
	etcdPath, pebblePath := filepath.Join(root, "etcd"), filepath.Join(root, "pebble")
	// Pebble writes the first log file of a new database in its oldest format.
	getValue(0, getValue(pebblelog.Create(directory, pebblePath)).Close())
	for _, log := range []appender{getValue(recordlog.Create(directory, etcdPath)), getValue(pebblelog.Create(directory, pebblePath))} {
		for range recordCount {
			getValue(0, log.Append(bytes.Repeat([]byte("x"), 400)))
		}
		// The log stays open: the copies are those of a killed process.
	}
	runTrials("etcd wal alone", etcdPath, "*.wal", func(path string) (int, error) {
		if !wal.Repair(zap.NewNop(), path) {
			return 0, errors.New("not repairable")
		}
		log := getValue(wal.Open(zap.NewNop(), path, &walpb.Snapshot{}))
		defer log.Close()
		_, _, entries, err := log.ReadAll()
		return len(entries), err
	})
	runTrials("recordlog", etcdPath, "*.wal", func(path string) (count int, err error) {
		_, err = recordlog.Open(directory, path, func(uint64, []byte) error { count++; return nil })
		return count, err
	})
	runTrials("pebble", pebblePath, "*.log", func(path string) (count int, err error) {
		log, err := pebblelog.Open(directory, path, func(uint64, []byte) error { count++; return nil })
		if err == nil {
			log.Close()
		}
		return count, err
	})
}

func runTrials(name, original, pattern string, countRecords func(path string) (int, error)) {
	for _, damage := range []string{"none", "flipped bit", "zeroed sector", "flipped bit in the last record"} {
		random, outcomes := rand.New(rand.NewPCG(1, 2)), map[string]int{}
		for range trialCount {
			path := original + "-copy"
			getValue(0, errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(original))))
			file := getValue(filepath.Glob(filepath.Join(path, pattern)))[0]
			contents := getValue(os.ReadFile(file))
			size := bytes.LastIndex(contents, []byte("xxxx"))
			switch damage {
			case "flipped bit":
				contents[random.IntN(size)] ^= 1 << random.IntN(8)
			case "zeroed sector":
				clear(contents[random.IntN(size/512-1)*512:][:512])
			case "flipped bit in the last record":
				contents[size-random.IntN(390)] ^= 1 << random.IntN(8)
			}
			getValue(0, os.WriteFile(file, contents, 0o600))
			outcomes[classifyRecovery(path, countRecords)]++
		}
		fmt.Printf("%s, %s: %v\n", name, damage, outcomes)
	}
}

func classifyRecovery(path string, countRecords func(string) (int, error)) (outcome string) {
	defer func() {
		if recover() != nil {
			outcome = "panic"
		}
	}()
	switch count, err := countRecords(path); {
	case err != nil:
		return "detected"
	case count < recordCount:
		return "silent loss"
	}
	return "harmless"
}

func getValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

package main

import (
	"os"
	"runtime"

	"norvale.example/fabric/internal/platform/daemon"
)

// maxProcessorCount bounds the default of GOMAXPROCS. One goroutine applies all changes, and further processors only
// add wake-ups and lock contention. See journal/replica-runtime.md.
const maxProcessorCount = 8

func configureRuntime() {
	daemon.RequestHugePages()
	if os.Getenv("GOGC") == "" {
		daemon.StabilizeHeapGoal()
	}
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxProcessorCount {
		runtime.GOMAXPROCS(maxProcessorCount)
	}
}

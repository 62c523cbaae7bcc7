// Command roofline measures the hardware limits of the stages of enforcement, with none of the
// product's code: durable writes to one disk, waking many processes through loopback TCP, and the commit
// and distribution of a workload's changes on one or many machines.
package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/internal/platform"
)

// options holds the flags.
type options struct {
	replay
	processCount                    int
	workloadDirectory, schedulePath string
	responder                       responderProcess
}

func main() {
	var o options
	splitInto := func(values *[]string) func(string) error {
		return func(list string) error {
			*values = strings.Split(list, ",")
			return nil
		}
	}
	flag.StringVar(&o.directory, "directory", os.TempDir(), "directory on the file system to measure")
	flag.IntVar(&o.processCount, "processes", 2000, "number of responder processes; 0 measures only the disk")
	flag.StringVar(&o.workloadDirectory, "workload", "", "replay the changes of this workload instead")
	flag.StringVar(&o.storeDirectory, "store-directory", "", "directory of the real hosts' stores in a replay (default: -directory)")
	flag.IntVar(&o.realHostCount, "real-hosts", 2000, "number of hosts in a replay that have a process and a store; the others are emulated")
	flag.Func("addresses", "comma-separated addresses of the client, the three voters, the relays and the machines of the hosts (default: all on this machine)",
		splitInto(&o.addresses))
	flag.IntVar(&o.window, "window", math.MaxInt, "number of unanswered hosts at which a distributor holds back, and so coalesces, changes of large spans")
	flag.IntVar(&o.relayCount, "relays", 0, "number of relays, which serve the hosts instead of the voters")
	flag.IntVar(&o.shardIndex, "shard-index", 0, "index of this machine in -addresses")
	flag.IntVar(&o.loopCount, "loops", runtime.NumCPU(), "number of event loops of this machine in -addresses")
	flag.StringVar(&o.schedulePath, "schedule", "", "internal: replay this file instead of a workload")
	flag.Func("respond-to", "internal: run as the responder of -hosts for these addresses", splitInto(&o.responder.addresses))
	flag.Func("hosts", "internal: comma-separated host indexes", func(list string) error { return json.Unmarshal([]byte("["+list+"]"), &o.responder.hosts) })
	flag.Parse()
	if err := o.run(); err != nil {
		log.Fatal(err)
	}
}

func (o options) run() (err error) {
	switch {
	case o.loopCount < 1:
		return fmt.Errorf("-loops is %d, expected at least 1", o.loopCount)
	case o.relayCount < 0:
		return fmt.Errorf("-relays is %d, expected at least 0", o.relayCount)
	case o.responder.addresses != nil:
		o.responder.storeDirectory, o.responder.loopCount = o.directory, o.loopCount
		return o.responder.run()
	case o.schedulePath != "":
		o.schedule, err = loadSchedule(o.schedulePath)
	case o.workloadDirectory != "":
		o.schedule, err = buildSchedule(o.workloadDirectory)
	}
	if err != nil {
		return err
	}
	return runInDirectory(o.directory, func(directory string) error {
		o.directory, o.storeDirectory = directory, cmp.Or(o.storeDirectory, directory)
		switch {
		case o.schedule == nil:
			return measureLimits(directory, o.processCount)
		case o.addresses == nil:
			return o.runLocalShards()
		}
		return o.runShard()
	})
}

func runInDirectory(parent string, measure func(directory string) error) error {
	directory, err := os.MkdirTemp(parent, "roofline")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	return measure(directory)
}

func measureLimits(directory string, processCount int) error {
	for _, isDirect := range []bool{false, true} {
		for _, writerCount := range []int{1, 8, 32, 128, 512} {
			if err := measureDisk(directory, isDirect, writerCount); err != nil {
				return err
			}
		}
	}
	if processCount == 0 {
		return nil
	}
	return measureFanOut(directory, processCount)
}

func formatPercentiles(latencies []time.Duration) string {
	slices.Sort(latencies)
	getPercentile := func(fraction float64) float64 { return platform.GetPercentile(latencies, fraction).Seconds() * 1000 }
	return fmt.Sprintf("p50_ms=%.2f p99_ms=%.2f", getPercentile(0.5), getPercentile(0.99))
}

// Command roofline measures the hardware limits of the stages of enforcement, with none of the
// product's code: durable writes to one disk, waking many processes through loopback TCP, and the commit
// and distribution of a workload's changes on one or many machines.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/internal/platform"
)

func main() {
	parent := flag.String("directory", os.TempDir(), "directory on the file system to measure")
	processCount := flag.Int("processes", 2000, "number of responder processes; 0 measures only the disk")
	coordinator := flag.String("respond-to", "", "run as a responder for the coordinator at this address")
	workloadDirectory := flag.String("workload", "", "replay the changes of this workload instead, as one of several shards")
	addresses := flag.String("addresses", "", "comma-separated addresses of the client, the three voters and the machines of the hosts")
	shardIndex := flag.Int("shard-index", 0, "index of this machine in -addresses")
	flag.Parse()
	var err error
	switch {
	case *coordinator != "":
		err = runResponder(*coordinator, *parent)
	case *workloadDirectory != "":
		err = runInDirectory(*parent, func(directory string) error {
			return replay{*workloadDirectory, directory, strings.Split(*addresses, ","), *shardIndex}.runShard()
		})
	default:
		err = runInDirectory(*parent, func(directory string) error { return measureLimits(directory, *processCount) })
	}
	if err != nil {
		log.Fatal(err)
	}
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

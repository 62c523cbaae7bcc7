// Command roofline measures the hardware limits of the stages of enforcement, with none of the
// product's code: durable writes to one disk, and waking many processes through loopback TCP.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"norvale.example/fabric/internal/platform"
)

func main() {
	parent := flag.String("directory", os.TempDir(), "directory on the file system to measure")
	processCount := flag.Int("processes", 2000, "number of responder processes; 0 measures only the disk")
	coordinator := flag.String("respond-to", "", "run as a responder for the coordinator at this address")
	flag.Parse()
	var err error
	if *coordinator != "" {
		err = runResponder(*coordinator, *parent)
	} else {
		err = measureLimits(*parent, *processCount)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func measureLimits(parent string, processCount int) error {
	directory, err := os.MkdirTemp(parent, "roofline")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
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

package report

import (
	"fmt"
	"io"
	"strconv"

	"norvale.example/fabric/internal/lab/check/machineusage"
)

// writeMachines prints the usage of each shard's machine, and in how many of the slowest changes it had the last switch.
func writeMachines(table io.Writer, machines []machineusage.Usage, classes map[string]SpanClass) {
	const bytesPerMebibyte = 1 << 20
	fmt.Fprintln(table, "\nMACHINE\tUSER\tKERNEL\tSTEAL\tIDLE\tPACKETS/S\tSENT (MiB/s)\tDISK BUSY\tLAST IN SLOWEST 1%")
	for shardIndex, m := range machines {
		lastCount := 0
		for _, class := range classes {
			lastCount += class.Slowest.LastByShard[strconv.Itoa(shardIndex)]
		}
		fmt.Fprintf(table, "machine %d\t%.1f\t%.1f\t%.2f\t%.1f\t%.0f\t%.1f\t%.0f%%\t%d\n", shardIndex,
			m.UserCores, m.KernelCores, m.StolenCores, m.IdleCores, m.SentPacketRate, m.SentByteRate/bytesPerMebibyte, 100*m.DiskBusyShare, lastCount)
	}
}

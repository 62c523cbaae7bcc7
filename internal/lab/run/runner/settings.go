package runner

import (
	"cmp"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"norvale.example/fabric/internal/lab/cluster/injection"
)

// listSettings returns the conditions of the run, and each setting of the daemons that differs from the package's.
func (r *run) listSettings() map[string]string {
	config := &r.config
	settings := map[string]string{
		"burst_interval":        config.BurstInterval.String(),
		"cpu_count":             strconv.Itoa(runtime.NumCPU()),
		"observed_syncs":        strconv.FormatBool(injection.HasPowerLoss(r.workload.Events)),
		"one_at_a_time":         strconv.FormatBool(config.SendsOneAtATime),
		"replica_cpu_count":     strconv.Itoa(config.ReplicaCPUCount),
		"store_directory":       cmp.Or(config.StoreDirectory, "output directory"),
		"switch_gomaxprocs":     strconv.Itoa(config.SwitchProcessorCount),
		"switch_nice_increment": strconv.Itoa(config.SwitchNiceIncrement),
		"switch_omitted_flags":  "--connection-file --monitoring-address --tap",
	}
	for name, value := range map[string]any{
		"dedicated_machines": config.HasDedicatedMachines, "final_table_count": config.FinalTableCount, "real_host_count": config.RealHostCount,
		"jitter": config.Impairment.Jitter, "loss_percent": config.Impairment.LossPercent, "switch_cpu_count": config.SwitchCPUCount,
		"tenant_tokens": config.UsesTenantTokens,
	} {
		if !reflect.ValueOf(value).IsZero() {
			settings[name] = fmt.Sprint(value)
		}
	}
	// The daemons inherit these variables of the Go runtime.
	for _, name := range []string{"GODEBUG", "GOGC", "GOMAXPROCS", "GOMEMLIMIT"} {
		if value := os.Getenv(name); value != "" {
			settings[name] = value
		}
	}
	if r.cluster == nil {
		return settings
	}
	var arguments []string
	for _, s := range r.cluster.Switches {
		arguments = append(arguments, s.Arguments...)
	}
	settings["switch_flags"] = formatFlagNames(arguments)
	settings["replica_flags"] = formatFlagNames(r.cluster.Replicas[0].Arguments)
	return settings
}

func formatFlagNames(arguments []string) string {
	distinct := slices.Compact(slices.Sorted(slices.Values(arguments)))
	return strings.Join(slices.DeleteFunc(distinct, func(argument string) bool { return !strings.HasPrefix(argument, "--") }), " ")
}

package vswitch

import (
	"cmp"
	"path/filepath"
)

const (
	usageFileName   = "usage"
	flowLogFileName = "flow-log.jsonl"
)

// setAccountingPaths requires the final connection file. The live usage is mapped like that file, and so stays beside it.
func setAccountingPaths(config *Config) {
	paths := &config.Datapath
	paths.UsageCheckpointPath = filepath.Join(config.StateDirectory, usageFileName)
	paths.FlowLogPath = cmp.Or(paths.FlowLogPath, filepath.Join(config.StateDirectory, flowLogFileName))
	if paths.ConnectionFile != "" {
		paths.LiveUsagePath = paths.ConnectionFile + "." + usageFileName
	} else if config.RuntimeDirectory != "" {
		paths.LiveUsagePath = filepath.Join(config.RuntimeDirectory, "live-"+usageFileName)
	}
}

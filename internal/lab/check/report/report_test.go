package report

import (
	"encoding/json"
	"encoding/xml"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNewDistributionUsesNearestRank(t *testing.T) {
	var samples []time.Duration
	for value := 200; value > 0; value-- {
		samples = append(samples, time.Duration(value)*time.Millisecond)
	}
	assert.Equal(t, Distribution{Count: 200, P50: 100, P90: 180, P99: 198, P999: 200, Max: 200}, NewDistribution(samples))
}

func TestCheckThatCouldNotRunFailsTheReport(t *testing.T) {
	r := &Report{Checks: []Check{{Name: "a", Status: StatusPassed}, {Name: "b", Status: StatusCouldNotRun, Messages: []string{"timed out"}}}}
	assert.EqualError(t, r.Err(), "failed checks: b (could_not_run)")
	var summary strings.Builder
	r.WriteSummary(&summary)
	assert.Contains(t, summary.String(), "b: timed out")
}

func TestSaveWritesTheDocumentedFieldsAndAPlot(t *testing.T) {
	r, directory := &Report{}, t.TempDir()
	r.LatencyBySecond = []Distribution{{Count: 1, Max: 10}, {}}
	require.NoError(t, r.Save(directory))

	data, err := os.ReadFile(filepath.Join(directory, "report.json"))
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(data, &fields))
	for _, name := range []string{
		"host_count", "change_count", "failed_change_count", "checked_packet_count", "violation_count", "max_catch_up_ms",
		"enforcement_latency_ms", "enforcement_latency_ms_by_label",
	} {
		assert.Contains(t, fields, name)
	}

	data, err = os.ReadFile(filepath.Join(directory, "latency.svg"))
	require.NoError(t, err)
	var plot struct {
		Lines []struct {
			Points string `xml:"points,attr"`
		} `xml:"polyline"`
	}
	require.NoError(t, xml.Unmarshal(data, &plot))
	require.Len(t, plot.Lines, 3)
	assert.Equal(t, "227.5,40.0 ", plot.Lines[0].Points, "the maximum is at the top")
	assert.Equal(t, "227.5,280.0 ", plot.Lines[2].Points, "a latency of 0 is at the bottom")
}

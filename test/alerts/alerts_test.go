// Package alerts tests the packaged alerting rules with Prometheus's promtool.
package alerts

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestEveryAlertFiresAndIsDocumented(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/cases.yml").CombinedOutput()
	require.NoError(t, err, "promtool, from the package prometheus: %s", output)

	cases, manual := readText(t, "testdata/cases.yml"), readText(t, "../../docs/monitoring.md")
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readText(t, "../../packaging/alerts.yml"), -1) {
		assert.Regexp(t, `alertname="`+match[1]+`"`, cases)
		assert.Regexp(t, "`"+match[1]+"`", manual)
	}
}

package console_test

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

// BenchmarkPages times a full load of each page, until all its parts are painted, on the running cluster that FABRIC_URLS,
// FABRIC_TOKEN and FABRIC_CA_FILE describe. It uses the tenant with the most ports. With the flag -artifacts
// it keeps a screenshot of each page.
func BenchmarkPages(b *testing.B) {
	config := client.LoadConfigFromEnvironment()
	apiClient, err := client.New(config)
	if err != nil {
		b.Skip(err)
	}
	tenants, err := apiClient.ListTenants(b.Context())
	require.NoError(b, err)
	require.NotEmpty(b, tenants)
	tenant := slices.MaxFunc(tenants, func(a, b client.Tenant) int { return a.PortCount - b.PortCount }).Name
	ports, err := apiClient.ListPorts(b.Context(), tenant)
	require.NoError(b, err)
	require.GreaterOrEqual(b, len(ports), 2)

	version, err := apiClient.GetVersion(b.Context())
	require.NoError(b, err)
	tenantAddress := "#/tenants/" + url.PathEscape(tenant)

	browser := startBrowser(b)
	browser.loadURL(config.URLs[0])
	browser.signIn(config.Token)
	browser.waitForText("Overview")
	for _, page := range []struct{ name, address string }{
		{"overview", "#/overview"},
		{"hosts", "#/hosts"},
		{"host", "#/hosts/" + url.PathEscape(ports[0].Host)},
		{"tenants", "#/tenants"},
		{"tenant", tenantAddress},
		{"network", tenantAddress + "/networks/" + url.PathEscape(ports[0].Network)},
		{"port", tenantAddress + "/ports/" + url.PathEscape(ports[0].Name)},
		{"tenant-usage", tenantAddress + "/usage"},
		{"usage", "#/usage"},
		{"outside", "#/outside"},
		{"history", "#/history"},
		{"version", fmt.Sprint("#/history/", version)},
		{"search", "#/search?query=" + ports[0].IP},
		{"trace", "#/trace?" + url.Values{"tenant": {tenant}, "port": {ports[0].Name}, "destination_ip": {ports[1].IP}}.Encode()},
	} {
		b.Run(page.name, func(b *testing.B) {
			browser.t = b
			var maxDuration time.Duration
			for b.Loop() {
				b.StopTimer()
				browser.loadURL("about:blank")
				b.StartTimer()
				startTime := time.Now()
				browser.loadURL(config.URLs[0] + "/console/" + page.address)
				browser.waitUntilTrue("document.querySelector('h1') !== null && document.querySelector('[role=status]') === null")
				_, err := chromedp.Run(browser.ctx, chromedp.Evaluate[float64](
					"new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)))", chromedp.EvalAwaitPromise))
				require.NoError(b, err)
				maxDuration = max(maxDuration, time.Since(startTime))
			}
			require.Empty(b, browser.evaluate("[...document.querySelectorAll('[role=alert]')].map((alert) => alert.textContent).join('')"))
			b.ReportMetric(float64(maxDuration.Milliseconds()), "max-ms")
			screenshot, err := chromedp.Run(browser.ctx, chromedp.FullScreenshot(100))
			require.NoError(b, err)
			require.NoError(b, os.WriteFile(filepath.Join(b.ArtifactDir(), page.name+".png"), screenshot, 0o644))
		})
	}
}
